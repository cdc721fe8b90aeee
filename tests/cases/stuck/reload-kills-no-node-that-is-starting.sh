# A node is restarted, and the machine's nodes are then told to reload, as a tool that manages configuration does. The node comes up.
# Control: the restart waits for the node.
cluster 4
for round in $(seq 20); do
	vp cluster restart $(either --no-wait "") 4
	vp cluster reload
	within 5 sh -c 'VP_NODE=4 vp nodes >/dev/null 2>&1' || fail "round $round: node 4 has died of the reload"
done
