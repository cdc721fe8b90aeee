# If node failure killed any of a job's processes, `vp run` ends by saying so. That holds for an orphan whose node crashes together
# with every coordinator while etcd stalls, though the job was started on that node. The orphan might
# have been a need, so the job does not give 0. Control: the coordinators live.
cluster 9
coordinators=$(vp nodes --json | jq '.[] | select(.role == "coordinator").node')
read -r home lost _ < <(vp nodes --json | jq -r '[.[] | select(.role != "coordinator").node] | join(" ")')
export VP_NODE=$lost
start job vp run --place here -c 'migrate $2; echo started; until [ -e fork ]; do sleep 0.2; done
	( (migrate $1; echo ready; exec sleep 1000) & ); until [ -e go ]; do sleep 0.2; done' vsh "$lost" "$home"
await said job started
VP_NODE=$home
vp cluster pause etcd1-3
touch fork
await said job ready
sleep 2
vp cluster kill "$lost" $(either "$coordinators" '') >/dev/null
vp cluster restart etcd1-3 >/dev/null
trigger vp cluster restart $coordinators >/dev/null
touch go
finish job 60
[ "$status" != none ] || fail "set-up: $seen"
grep -q 'node failure' job.err && [ "$status" = "$(either 1 0)" ] || fail "$seen"
vp jobs --json | jq -e '.[0] | has("lost") and .lost != false' >/dev/null || fail "vp jobs says that nothing was lost"
