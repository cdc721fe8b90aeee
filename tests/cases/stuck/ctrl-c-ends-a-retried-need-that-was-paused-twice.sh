# A frame under `need --retry` is paused with SIGSTOP, and later gets SIGTSTP as well. After Ctrl-C the script waits for it and tidies up.
# Control: the need has no --retry.
cat >shot <<'END'
set -m
need $1 sleep 100 &
frame=$!
trap 'until ! kill -0 $frame 2>/dev/null; do sleep 0.1; done; echo tidied; exit 3' INT
sleep 1
kill -STOP $frame
kill -TSTP $frame
echo ready
while :; do sleep 100 & wait $!; done
END
cluster 2
start job vp run shot "$(either --retry=1 '')"
await said job ready
signal INT job
finish job 20
[ "$output" = "ready tidied" ] || fail "$seen"
