# A frame's node has fallen silent. A second Ctrl-C names it and gives the prompt back before its verdict. The job ends by
# itself, and `vp wait` has its status. Control: no node is silent, and the job's own status comes at once.
cluster 6
export VP_NODE=1
lost=$(vp nodes --json | jq '[.[] | select(.role != "coordinator" and .node != 1).node][0]')
start shot vp run --grace 100 --place here -c '
	trap "" INT
	{ migrate $1 && echo on && sleep 1000; } &
	wait' vsh "$lost"
await said shot on
job=$(vp jobs --json | jq '.[0].job')
trigger vp cluster pause "$lost"
signal INT shot
sleep 0.6 # Sooner, it would be taken for an echo of the first.
signal INT shot
finish shot 20
if control; then
	expect 137 on
else
	[ "$status" = 75 ] || fail "$seen"
	grep -q "waits only for node $lost .*vp wait $job" shot.err || fail "$seen"
	vp nodes --json | jq -e "any(.node == $lost and .state != \"down\")" >/dev/null || fail "vp run waited for the verdict"
fi
try waiter 20 vp wait "$job"
expect 137 ""
