# While a coordinator pauses, `vp metrics` gives the cores that are held, leaves them out, or fails. It does not say
# that none are. The control pauses nobody.
vp cluster up --nodes 4 --cores 1 >/dev/null
vp run --detach -c 'for frame in 1 2 3 4; do need sleep 600 & done; wait' >/dev/null
is_full() { vp nodes --json | jq -e 'all(.cores_held == 1) and (map(select(.role == "coordinator")) | length) == 3' >/dev/null; }
await is_full
worker=$(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
for node in 1 2 3 4; do
	[ $node != "$worker" ] || continue
	trigger vp cluster pause $node
	start metrics env "VP_NODE=$worker" vp metrics
	sleep 2.5
	trigger vp cluster resume $node
	finish metrics 20
	if [ "$status" = 0 ] && grep "^vproc_node_cores_held{node=\"$worker\",machine=.*} 0" metrics.out >line; then fail "it gave 0, and $(cat line)"; fi
	await is_full
	sleep 1
done
