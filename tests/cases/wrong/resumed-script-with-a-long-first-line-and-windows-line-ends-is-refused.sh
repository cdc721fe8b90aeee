# A script that was mended on Windows is refused when its job is resumed, however long its first line is.
# Control: that line is short.
cluster 1
echo 'exit 3' >shot
job=$(vp run --detach --retry 1 -o log shot)
try first 20 vp wait "$job"
[ "$status" = 3 ] || fail "set-up: $seen"
printf '# %s\r\necho rendered >picture\r\n' "$(seq -s ' ' "$(either 200 2)")" >shot
job=$(vp resume "$job")
try second 20 vp wait "$job"
[ "$status" != 0 ] && grep -q CRLF log || fail "$seen"
