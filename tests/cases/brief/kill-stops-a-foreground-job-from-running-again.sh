# `vp kill --job` ends a foreground `vp run --retry` for good, although the node of its first process had crashed a moment before.
# Control: no node fails.
cluster 6
export VP_NODE=1
start shot vp run --retry 3 --place here -c 'migrate 5; { migrate 6; echo $$; sleep 1000; } & wait'
await said shot .
trigger vp cluster pause 5
sleep 0.5
job=$(cat shot.out)
try kill 20 vp kill -s KILL --job "$job"
finish shot 10
expect 137 "$job"
