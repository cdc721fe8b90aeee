# Seven nodes of eight, with two of the three coordinators, are cut from the eighth and from etcd for 25 s, and the eighth
# is restarted meanwhile. The seven lose time, but not their processes.
# Time limit: 120 s
cluster 8
export VP_NODE=1
vp nodes --json | jq -e '.[6].role == "coordinator"' >/dev/null
start shot vp run --place here -c '
	for n in 3 4 6 8; do { migrate $n && echo "on $n" && sleep 1000; } & done
	wait -n; echo "a worker: $WAIT_REASON"'
await eval '[ "$(grep -c ^on shot.out)" = 4 ]'
trigger vp cluster partition 1-6,8
sleep 4
start restart vp cluster restart 7
sleep 21
vp cluster heal
await eval "vp nodes --json | jq -e 'all(.state == \"up\")' >/dev/null"
sleep 3
if ended shot || said shot worker; then
	finish shot 0
	fail "the seven lost their processes: $seen; $(grep -ho 'view.*dropped \[[0-9].*' /run/cluster/private/logs/node-7.log | paste -sd' ')"
fi
