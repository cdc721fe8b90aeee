# An artist fetches a ticket while one node is down. That node comes back, and VP_NODE then reaches it from the workstation.
machines 6
node=$(plain_worker)
is_down() { on 1 vp nodes --json | jq -e ".[] | select(.node == $node).state == \"down\"" >/dev/null; }
trigger on "$node" vp cluster kill "$node"
trigger await is_down
workstation
trigger on "$node" vp cluster restart "$node"
await all_up 6
try job 30 on 9 env VP_NODE="$node" vp run --place here -c whereami
expect 0 "$node"
