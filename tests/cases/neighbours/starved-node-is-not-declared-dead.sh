# A busy node gets under a hundredth of a core for 15 s. It is slow, but it is not declared dead, and its script lives on.
# It is a coordinator, and another node that crashes meanwhile still has its verdict within 10 s. Control: it has no rivals.
cluster 4
nodes=$(vp nodes --json)
starved=$(jq '[.[] | select(.role == "coordinator").node] | first' <<<"$nodes")
doomed=$(jq '[.[] | select(.role != "coordinator").node] | first' <<<"$nodes")
daemon=$(vp cluster status --json | jq ".[] | select(.node == $starved).pid")
VP_NODE=$starved start shot vp run --place here -c '
	text="#"; for i in $(seq 23); do text=$text$text; done
	echo ready
	until [ -e over ]; do eval "$text"; done
	echo survived'
await said shot ready
core=$(taskset -cp $$ | grep -o '[0-9]*$')
taskset -acp "$core" "$daemon" >/dev/null
renice -n 19 -p $(ls "/proc/$daemon/task") >/dev/null
[ ! -e "/proc/$daemon/autogroup" ] || echo 19 >"/proc/$daemon/autogroup"
for n in 1 2 3; do trigger start "rival$n" taskset -c "$core" setsid -w timeout 15 sh -c 'while :; do :; done'; done
sleep 5
vp cluster kill "$doomed"
within 9 grep -rqE --include='node-*.log' "dropped \[([0-9]+ )*${doomed}[] ]" "$VP_CLUSTER" || fail "the crash had no verdict in 10 s"
for n in 1 2 3; do trigger finish "rival$n" 20; done
touch over
finish shot 20
expect 0 "ready survived"
