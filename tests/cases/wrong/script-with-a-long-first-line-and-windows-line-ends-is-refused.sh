# A script with Windows line ends is refused however long its first line is. Control: that line is short.
cluster 1
printf '# %s\r\necho rendered >picture\r\n' "$(seq -s ' ' "$(either 200 2)")" >shot
try shot 15 vp run shot
[ "$status" != 0 ] && grep -q CRLF shot.err || fail "$seen"
