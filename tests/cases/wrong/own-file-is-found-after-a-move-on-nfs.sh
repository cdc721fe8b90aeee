# One process, which the balancer or a drain could move in the same way, looks for a file that it made itself.
on_nfs mine <<'EOF'
#!/bin/sh
mkdir d; [ -e d/x ]; migrate 2; echo mine >d/x; migrate 1; cat d/x
EOF
