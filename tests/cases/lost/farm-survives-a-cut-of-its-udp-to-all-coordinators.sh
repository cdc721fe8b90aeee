# A firewall stops the UDP between the three coordinators' machines and the five others for 20 s. The five still reach etcd,
# so they can show that they live. They lose time, but not their processes.
# Time limit: 120 s
machines 8
sleep 7
on 1 vp nodes --json | jq -e 'map(select(.role == "coordinator").node) == [1, 2, 3]' >/dev/null
start shot on 4 vp run --place here -c '
	for n in 5 6 7 8; do { migrate $n && echo "on $n" && sleep 1000; } & done
	wait -n; echo "a worker: $WAIT_REASON"'
await eval '[ "$(grep -c ^on shot.out)" = 4 ]'
trigger drop ip saddr 198.18.0.4-198.18.0.8 ip daddr 198.18.0.1-198.18.0.3 ip protocol udp
sleep 20
heal
await all_up 8
sleep 3
if ended shot || said shot worker; then
	finish shot 0
	fail "the five lost their processes: $seen"
fi
