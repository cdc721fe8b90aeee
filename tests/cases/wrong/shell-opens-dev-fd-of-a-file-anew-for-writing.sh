# /dev/fd/3 of a redirected file is that file, so `>` empties it.
in_shell "second" <<'EOF'
exec 3>note
echo first >&3
echo second >/dev/fd/3
cat note
EOF
