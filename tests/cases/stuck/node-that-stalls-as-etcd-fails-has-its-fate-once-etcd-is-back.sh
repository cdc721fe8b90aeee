# A node stalls for 6 s, and etcd loses its majority just before the verdict. Once etcd is back, the node's job runs on, or is reported
# killed by node failure. Control: the node does not stall, and its job runs on without etcd.
cluster 6
node=$(vp nodes --json | jq '[.[] | select(.role != "coordinator").node] | last')
export VP_NODE=$node
start shot vp run --place here -c 'while :; do echo frame >>frames; sleep 0.1; done'
await test -s frames
trigger vp cluster pause "$node"
sleep 3.2
vp cluster pause etcd1,etcd2
sleep 3
trigger vp cluster resume "$node"
sleep 5
trigger vp cluster resume etcd1,etcd2
before=$(wc -l <frames)
runs_on() { (($(wc -l <frames) > before)); }
within "$(either 15 3)" eval 'runs_on || ended shot' || fail "the job is still frozen"
if ended shot; then
	finish shot 0
	! control && [ "$status" = 137 ] && grep -q 'killed by node failure' shot.err || fail "$seen"
fi
