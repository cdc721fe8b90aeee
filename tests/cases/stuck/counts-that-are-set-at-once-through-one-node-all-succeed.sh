# "Without a fault, load slows a call and never fails it." A licence watcher's hooks each set the count that they saw, at the same moment
# and on one machine. All succeed. Control: they all saw the same number.
cluster 4
for i in $(seq 12); do start "count$i" env VP_NODE=1 vp count nuke "$(either "$i" 5)"; done
for i in $(seq 12); do
	finish "count$i" 30
	[ "$status" = 0 ] || fail "$seen"
done
