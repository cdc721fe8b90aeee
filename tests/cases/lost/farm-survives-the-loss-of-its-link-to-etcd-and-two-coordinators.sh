# Six nodes of eight, with one of the three coordinators, are cut from the other two and from etcd for 20 s. They lose
# time, but not their processes.
cluster 8
export VP_NODE=1
vp nodes --json | jq -e '.[6].role == "coordinator" and .[4].role == "coordinator"' >/dev/null
start shot vp run --place here -c '
	for n in 3 4 6 8; do { migrate $n && echo "on $n" && sleep 1000; } & done
	wait -n; echo "a worker: $WAIT_REASON"'
await eval '[ "$(grep -c ^on shot.out)" = 4 ]'
trigger vp cluster partition 1-4,6,8
sleep 20
vp cluster heal
await eval "vp nodes --json | jq -e 'all(.state == \"up\")' >/dev/null"
sleep 3
if ended shot || said shot worker; then
	finish shot 0
	fail "the six lost their processes: $seen; $(grep -ho 'view.*dropped \[[0-9].*' /run/cluster/private/logs/node-7.log | paste -sd' ')"
fi
