# A drain is called off after a second. Later the node is drained again. Everything there can move, so `vp drain` gives 0.
# Control: there was no earlier drain.
cluster 4
shot() {
	start "$1" env VP_NODE=1 vp run --place here -c 'migrate 2; { echo ready; until [ -e go ]; do sleep 0.1; done; } | while read -r line; do echo "$line"; done'
	await said "$1" ready
}
shot first
trigger try early 10 vp drain --timeout 1 2
vp undrain 2
sleep 6 # More than the drain's patience with streams.
shot second
try drain 30 vp drain 2
expect 0 ""
