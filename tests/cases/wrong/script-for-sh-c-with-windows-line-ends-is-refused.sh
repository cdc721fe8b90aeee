# A shell script with Windows line ends is refused, or leaves its picture under the right name, also if its first line
# gives sh a text that reads it. Control: it has Unix line ends.
cluster 1
install /dev/stdin shot <<'END'
#!/usr/bin/env -S sh -c 'exec sh -e "$0" "$@"'
echo rendered >picture
END
trigger sed -i 's/$/\r/' shot
try shot 15 vp run ./shot
[ -e picture ] || grep -q CRLF shot.err || fail "$seen, and there is no picture"
