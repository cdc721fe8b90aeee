# /dev/fd/3 of a file that has lost its name is still that file, and is read from its start.
in_shell first <<'END'
exec 3<>note
rm note
echo first >&3
read -r line </dev/fd/3
echo "$line"
END
