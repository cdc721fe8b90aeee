# `vp run shot 2>&1 | less`, and the pager is not reading. Node failure kills the first process, of which vp tells at once.
# Ctrl-C still stops the frames. Control: no node dies.
cluster 5
mkfifo pager
sleep 1000 <pager &
echo '{ migrate 2; touch begun; exec yes; } & migrate 4; touch moved; wait' >shot
start job sh -c 'VP_NODE=1 exec vp run --place here shot >pager 2>&1'
await test -e begun -a -e moved
sleep 1
trigger vp cluster kill 4
trigger await listed 'all(.node != 4)'
sleep 1
signal INT job
within 10 listed 'length == 0' || fail "10 s after Ctrl-C the job still has: $(vp ps --json | jq -c 'map(.command)')"
