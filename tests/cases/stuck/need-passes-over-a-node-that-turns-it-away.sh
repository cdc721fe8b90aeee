# A user has as many jobs with real programs on node 1 as `user_agents` allows. Another job of theirs has three needs, which run on
# the other nodes. Control: the limit is higher.
vp cluster up --nodes 4 --cores 8 >/dev/null
vp cluster down --keep
sed -i "1i user_agents = $(either 1 9)" "$VP_CLUSTER"/private/node-1.toml
vp cluster up >/dev/null
start other env VP_NODE=1 vp run --place here /bin/dash -c 'echo ready; exec /bin/sleep 100'
await said other ready
try job 20 env VP_NODE=2 vp run --place here -c 'for k in 1 2 3; do need /bin/echo $k || exit; done'
expect 0 "1 2 3"
