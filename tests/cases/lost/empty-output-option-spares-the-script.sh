# `vp run --detach --output=$LOG ./shot.sh sh010`, with LOG unset. As with getopt, the option's value is empty, and is not
# the next word. So the command is refused or uses the default log, and the script is not overwritten.
cluster 1
echo 'echo rendered "$1"' >shot.sh
cp shot.sh saved
try submit 10 vp run --detach --output="$(either '' shot.log)" ./shot.sh sh010
[ "$status" != 0 ] || vp wait "$output" || true
cmp -s shot.sh saved || fail "$seen, and the script now holds '$(cat shot.sh)'"
