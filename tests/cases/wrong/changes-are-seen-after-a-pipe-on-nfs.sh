# A process that reads from a pipe sees what the writer changed before, though the writer has not ended.
on_nfs 'missed nothing' sh bash <<'EOF'
prepare
need -t second bash -c 'trap "./changes change; echo; exec sleep 200" USR1; echo $$; while sleep 0.1; do :; done' |
	{ read -r writer; glance; kill -USR1 "$writer"; read -r _; look; kill "$writer"; }
EOF

# The end of the input is news too.
on_nfs 'missed nothing' sh bash <<'EOF'
prepare
need -t second bash -c 'trap "./changes change; exec sleep 200 >&-" USR1; echo $$; while sleep 0.1; do :; done' |
	{ read -r writer; glance; kill -USR1 "$writer"; read -r _; look; kill "$writer"; }
EOF

# The writer has not even closed the file.
on_nfs tile sh bash <<'EOF'
: >picture
need -t second python3 -Suc "import os, signal; os.write(os.open('picture', os.O_WRONLY), b'tile\n'); print(os.getpid()); signal.pause()" |
	{ read -r writer; read -r line <picture; echo "$line"; kill "$writer"; }
EOF
