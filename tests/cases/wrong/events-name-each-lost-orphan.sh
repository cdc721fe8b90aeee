# A script starts its frames and ends. A node fails with one of them, and `vp events` gives that process's ID. Control: the script waits.
vp cluster up --nodes 4 --cores 1 >/dev/null
export VP_NODE=1
start events vp events --json
job=$(vp run --detach -c "migrate 1; for f in 1 2 3 4; do need /bin/sleep 600 & done; $(either '' wait)")
await listed 'any(.node == 4 and .command == "/bin/sleep 600")'
trigger await listed "all(.pid != $job)"
frame=$(vp ps --json | jq 'map(select(.node == 4 and .command == "/bin/sleep 600").pid) | first')
vp cluster kill 4
within 12 said events "\"lost\".*\"pid\":$frame," || fail "process $frame is not named: $(grep '"lost"' events.out)"
