# A child sees what its parent changed before the fork, and a parent what its child changed, though their machines have looked before.
on_nfs 'missed nothing' sh bash <<'EOF'
prepare
need -t second ./changes glance
change
need -t second ./changes look
EOF

on_nfs 'missed nothing' sh bash <<'EOF'
prepare
glance
need -t second ./changes change
look
EOF

# The child that the parent waits for is on the parent's own machine.
on_nfs 'missed nothing' sh bash <<'EOF'
prepare
glance
bash -c 'need -t second ./changes change; true'
look
EOF
