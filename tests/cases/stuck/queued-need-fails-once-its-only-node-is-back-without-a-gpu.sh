# The only node with a GPU is drained, and comes back with that taken out of its settings. A new need for one then fails at once.
# One that was queued meanwhile fails too, and does not keep its shot waiting for ever. Control: the node keeps its GPU.
vp cluster up --nodes 4 --devices 2=gpu:1 >/dev/null
export VP_NODE=1
vp drain 2
start shot vp run -c 'need -r gpu=1 true; echo "status $?"'
await listed 'any(.state == "queued")'
trigger sed -i '/gpu/d' "$VP_CLUSTER/private/node-2.toml"
vp cluster restart 2 >/dev/null
try new 10 vp run -c 'need -r gpu=1 true'
[ "$status" = "$(either 1 0)" ] || fail "set-up: $seen"
finish shot 15
expect 0 "status $(either 1 0)"
