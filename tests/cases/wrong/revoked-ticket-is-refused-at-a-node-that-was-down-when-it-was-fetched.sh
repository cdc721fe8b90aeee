# An artist fetches a ticket while one node is down. That node comes back, and the ticket is revoked. With VP_NODE naming that node,
# vp gives the final "no" of a revoked ticket, and does not say that the node is not running. Control: no node was down.
machines 6
node=$(plain_worker)
is_down() { on 1 vp nodes --json | jq -e ".[] | select(.node == $node).state == \"down\"" >/dev/null; }
trigger on "$node" vp cluster kill "$node"
trigger await is_down
workstation
trigger on "$node" vp cluster restart "$node"
await all_up 6
on 1 vp cluster revoke root >/dev/null
try job 30 on 9 env VP_NODE="$node" vp run -c true
expect 1 ""
