# A node stalls for 6 s, and etcd loses its majority just before the verdict. The node's job runs on once it is back.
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
before=$(wc -l <frames)
sleep 3
(($(wc -l <frames) > before)) || fail "the node has been back for 8 s, and its job is still frozen"
