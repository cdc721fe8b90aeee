# A job with a long grace ignores a Ctrl-C that came through node 4. A drain of that node keeps its deadline all the same, and once the node
# has been stopped, another job that was interrupted through it is still killed after its grace. Control: the Ctrl-Cs come through another node.
cluster 4
for job in long:1000 short:8; do
	start "${job%:*}" env VP_NODE="$(either 4 3)" vp run --grace "${job#*:}" -c 'trap "echo told" INT; echo ready; while :; do sleep 1; done'
	await said "${job%:*}" ready
	signal INT "${job%:*}"
	await said "${job%:*}" told
done
try drain 30 vp drain --deadline 1 4
expect 0 ''
vp cluster kill 4 >/dev/null
finish short 40
expect 137 'ready told'
