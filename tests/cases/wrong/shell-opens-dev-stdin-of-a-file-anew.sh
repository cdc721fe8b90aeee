# /dev/stdin of a redirected file is that file, so a shell that opens it reads from the start, and leaves stdin where it was.
seq 3 >frames
in_shell "1 1 2" <<'EOF'
exec <frames
read -r first
read -r again </dev/stdin
read -r second
echo "$first $again $second"
EOF
