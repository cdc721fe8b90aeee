# A script starts its frames and ends, with no final `wait`. A node fails with one of them. `vp events` must have a line for that
# process, and `vproc_node_children_lost_total` must rise. Control: the script waits.
vp cluster up --nodes 4 --cores 1 >/dev/null
export VP_NODE=1
start events vp events --json
job=$(vp run --detach -c "migrate 1; for f in 1 2 3 4; do need /bin/sleep 600 & done; $(either '' wait)")
await listed 'any(.node == 4 and .command == "/bin/sleep 600")'
trigger await listed "all(.pid != $job)"
vp cluster kill 4
within 12 said events '"lost"' || fail "no process is said to be lost: $(jq -r .event events.out | uniq | xargs)"
vp metrics >metrics
grep -q '^vproc_node_children_lost_total.* [1-9]' metrics || fail "the metric has not risen"
