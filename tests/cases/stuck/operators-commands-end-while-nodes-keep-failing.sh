# A node loses power every 2.5 s, so that no view settles. An operator can still set a count and the balancer, and drain a node.
# Control: no node fails.
vp cluster up --nodes 24 >/dev/null
mapfile -t workers < <(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
export VP_NODE=${workers[0]}
lose_power() { for node in "${workers[@]:2}"; do vp cluster kill "$node"; echo lost; sleep 2.5; done; }
trigger start failures lose_power
trigger await said failures lost
start count vp count nuke 5
start balance vp balance off
start drain vp drain "${workers[1]}"
for command in count balance drain; do
	finish $command 15
	[ "$status" = 0 ] || fail "$seen"
done
