# A parent's report that node failure killed its child is on the terminal within 10 s, although `vp run` has just had to change node
# and other nodes go on failing, one every 3 s. Its second node is not among those. Control: the client keeps its node.
cluster 14
workers=($(vp nodes --json | jq '.[] | select(.role != "coordinator").node'))
coordinator=$(vp nodes --json | jq 'map(select(.role == "coordinator"))[0].node')
mkdir -p known/nodes
know() { for node; do cp "$VP_CLUSTER/nodes/$node" known/nodes; done; }  # The client can call only these.
know "${workers[0]}" "${workers[9]}"
start job env VP_CLUSTER=/mnt/known VP_NODE="${workers[0]}" vp run --place here -c "
	migrate $coordinator; { migrate ${workers[1]}; echo started; exec sleep 1000; } & wait \$!; echo \"\$WAIT_REASON\"; sleep 1000"
await said job started
sleep 1
vp cluster pause "${workers[1]}"
began=$SECONDS
trigger vp cluster pause "${workers[0]}"
others() { for node in "${workers[@]:2:7}"; do sleep 3; vp cluster pause "$node"; done; }
start faults others
within 40 said job "killed by node failure" || fail "no report after 40 s"
took=$((SECONDS - began))
((took <= 11)) || fail "the death was shown after $took s"
