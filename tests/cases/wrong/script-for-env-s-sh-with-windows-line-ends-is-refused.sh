# A shell script with Windows line ends is refused, or leaves its picture under the right name, also if its first line
# is `#!/usr/bin/env -S sh` with no option. Control: it has Unix line ends.
cluster 1
printf '#!/usr/bin/env -S sh\necho rendered >picture\n' | install /dev/stdin shot
trigger sed -i 's/$/\r/' shot
try shot 15 vp run ./shot
[ -e picture ] || grep -q CRLF shot.err || fail "$seen, and there is no picture"
