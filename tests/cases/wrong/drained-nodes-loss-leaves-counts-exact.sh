# Once `vp drain` has returned 0, the node's loss leaves jobs' counts exact, and their history without a warning.
# That holds too for jobs that asked for room just as the drain began. The node's link is slow. In the control they begin after the drain.
vp cluster up --nodes 6 --cores 40 >/dev/null
export VP_NODE=1
drain() { vp drain "$node" >/dev/null; }
for round in 1 2 3; do
	node=$(vp nodes --json | jq '[.[] | select(.role != "coordinator" and .node != 1).node][0]')
	vp cluster degrade --delay 100 "$node"
	! control || drain
	clients=()
	for job in {1..30}; do
		vp run -c 'for frame in 1 2 3 4 5 6; do need sleep 3 & done; wait' &
		clients+=($!)
		((job != 10)) || { drain && vp cluster kill "$node"; } &
		clients+=($!)
		sleep 0.005
	done
	for client in "${clients[@]}"; do wait "$client"; done
	vp cluster heal
	are_exact() { vp jobs --json | jq -e 'all(.exact and .done == 6)' >/dev/null; }
	if ! within 10 are_exact; then
		job=$(vp jobs --json | jq 'map(select(.exact | not))[0].job')
		fail "a job's counts are not exact: $(vp frames "$job" 2>&1 >/dev/null)"
	fi
	vp cluster restart "$node" >/dev/null
	vp undrain "$node"
done
