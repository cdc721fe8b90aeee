# "A stall of the whole cluster, or of etcd, kills nobody." A job is submitted to an idle node while etcd stalls for two seconds. The node
# itself is held up for 0.4 s as etcd returns, so it finds several members' answers at once. The job runs. Control: only the node is held up.
cluster 3
for round in 1 2 3 4; do
	sleep 4 # The node's idle spawner ends.
	trigger vp cluster pause etcd1,etcd2,etcd3
	start job env VP_NODE=1 vp run --place here /bin/echo rendered
	sleep $((round % 2)).9
	vp cluster pause 1
	vp cluster resume etcd1,etcd2,etcd3
	sleep 0.4
	vp cluster resume 1
	finish job 20
	expect 0 rendered
done
