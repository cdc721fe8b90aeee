# A script starts its frames and ends. A node fails with one of them. `vp events` names the job and the node, with that process's ID or
# with none. Control: the script waits.
vp cluster up --nodes 4 --cores 1 >/dev/null
export VP_NODE=1
start events vp events --json
job=$(vp run --detach -c "migrate 1; for f in 1 2 3 4; do need /bin/sleep 600 & done; $(either '' wait)")
await listed 'any(.node == 4 and .command == "/bin/sleep 600")'
trigger await listed "all(.pid != $job)"
frame=$(vp ps --json | jq 'map(select(.node == 4 and .command == "/bin/sleep 600").pid) | first')
vp cluster kill 4
is_told() { jq -se "map(select(.event == \"lost\")) | length > 0 and all(.job == $job and .node == 4 and (.pid == $frame or .pid == null))" events.out >/dev/null; }
within 12 is_told || fail "process $frame of job $job was lost, and the events are: $(grep '"lost"' events.out)"
