# An orphan's node, where its job was started, crashes together with every coordinator while etcd stalls. The job's record says that
# a process was lost, and not just that one may have been. Control: the coordinators live.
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
grep -q 'node failure' job.err || fail "$seen"
lost=$(vp jobs --json | jq '.[0].lost')
[ "$lost" = true ] || fail "vp jobs gives lost as $lost; $seen"
