# A node crashes, and `vp run` reports within 10 s that its job was lost, though a third node gets little processor time.
# That one is no coordinator, and has never had a process of the job. Control: it has no rivals.
cluster 6
read -r home doomed starved < <(vp nodes --json | jq -r '[.[] | select(.role != "coordinator").node] | join(" ")')
daemon=$(vp cluster status --json | jq ".[] | select(.node == $starved).pid")
VP_NODE=$starved start busy vp run --place here -c '
	text="#"; for i in $(seq 23); do text=$text$text; done
	echo ready
	while :; do eval "$text"; done'
VP_NODE=$home start shot vp run --place here -c "migrate $doomed; echo ready; sleep 999"
await said shot ready
await said busy ready
core=$(taskset -cp $$ | grep -o '[0-9]*$')
for n in $(seq 10); do trigger start "rival$n" taskset -c "$core" setsid -w timeout 25 sh -c 'while :; do :; done'; done
trigger taskset -acp "$core" "$daemon" >/dev/null
trigger renice -n 19 -p $(ls "/proc/$daemon/task") >/dev/null
control || [ ! -e "/proc/$daemon/autogroup" ] || echo 19 >"/proc/$daemon/autogroup"
sleep 2
vp cluster kill "$doomed"
began=$SECONDS
finish shot 40
[[ $status = 137 && $((SECONDS - began)) -le 10 ]] || fail "$((SECONDS - began)) s after the crash, $seen"
