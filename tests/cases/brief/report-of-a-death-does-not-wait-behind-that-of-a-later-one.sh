# A parent's report that node failure killed its child is on the terminal within 10 s, although `vp run` has had to change node twice
# and other nodes go on failing, one every 3 s. Three other parents lose a child with the client's second node, and say so. Control: they say nothing.
cluster 15
workers=($(vp nodes --json | jq '.[] | select(.role != "coordinator").node'))
coordinator=$(vp nodes --json | jq 'map(select(.role == "coordinator"))[0].node')
mkdir -p known/nodes
know() { for node; do cp "$VP_CLUSTER/nodes/$node" known/nodes; done; }  # The client can call only these.
know "${workers[0]}" "${workers[3]}"
start job env VP_CLUSTER=/mnt/known VP_NODE="${workers[0]}" vp run --place here -c "
	for node in ${workers[*]:9:3}; do
		(migrate \$node; { migrate ${workers[3]}; : >ready\$node; exec sleep 1000; } & wait \$!; $(either echo :) another is lost) &
		until [ -e ready\$node ]; do sleep 0.05; done
	done
	migrate $coordinator; { migrate ${workers[1]}; echo started; exec sleep 1000; } & wait \$!; echo \"\$WAIT_REASON\"; sleep 1000"
await said job started
sleep 1
vp cluster pause "${workers[1]}"
began=$(date +%s%3N)
vp cluster pause "${workers[0]}"
others() { for node in "${workers[@]:2:7}"; do sleep 3; vp cluster pause "$node"; done; }
start faults others
sleep 6.5
know "${workers[9]}"
within 40 said job "killed by node failure" || fail "no report after 40 s"
took=$(($(date +%s%3N) - began))
((took <= 11500)) || fail "the death was shown after $took ms: $(paste -sd'|' job.out)"
