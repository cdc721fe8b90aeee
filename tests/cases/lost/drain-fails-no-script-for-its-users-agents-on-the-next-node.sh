# On nodes 1, 3 and 4 one user has as many jobs with real programs as `user_agents` allows. On node 2 they have a script that
# polls for a file. Node 2 is drained. Either the drain names the script and gives 1, as it does for a real program, or the script lives.
# Control: no drain.
cluster 4
vp cluster down --keep
sed -i '1i user_agents = 2' "$VP_CLUSTER"/private/node-?.toml
vp cluster up >/dev/null
for job in 1a 1b 3a 3b 4a 4b; do
	start other$job env VP_NODE=${job%?} victim vp run --place here /bin/dash -c 'echo ready; exec /bin/sleep 100'
	await said other$job ready
done
start shot env VP_NODE=2 victim vp run --place here -c '[ -e go ]; echo ready; until [ -e go ]; do sleep 0.2; done; echo done'
await said shot ready
status=none
trigger try drain 25 vp drain --timeout 20 2
drained=$status
touch go
finish shot 10
seen="the drain gave $drained; $seen"
expect 0 "ready done"
