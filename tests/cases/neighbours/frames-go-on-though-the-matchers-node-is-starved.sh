# The coordinator that finds room for frames gets almost no processor time. Within 10 s another does that work, so a shot's
# queued frames go on being run by the five healthy nodes. Control: it has no rivals.
cluster 6
home=$(vp nodes --json | jq '[.[] | select(.role != "coordinator").node] | first')
starved=$(vp nodes --json | jq '[.[] | select(.role == "coordinator").node] | last')
daemon=$(vp cluster status --json | jq ".[] | select(.node == $starved).pid")
VP_NODE=$starved start busy vp run --place here -c '
	text="#"; for i in $(seq 23); do text=$text$text; done
	echo ready
	while :; do eval "$text"; done'
await said busy ready
VP_NODE=$home start shot vp run --place here -c 'frame() { sleep 0.5; echo done; }; for f in $(seq 900); do need --retry 9 frame & done; wait'
await said shot 'done'
core=$(taskset -cp $$ | grep -o '[0-9]*$')
for n in $(seq 10); do trigger start "rival$n" taskset -c "$core" setsid -w timeout 22 sh -c 'while :; do :; done'; done
trigger taskset -acp "$core" "$daemon" >/dev/null
trigger renice -n 19 -p $(ls "/proc/$daemon/task") >/dev/null
control || [ ! -e "/proc/$daemon/autogroup" ] || echo 19 >"/proc/$daemon/autogroup"
sleep 10
before=$(wc -l <shot.out)
sleep 10
ran=$(($(wc -l <shot.out) - before))
((ran >= 30)) || fail "the healthy nodes ran $ran frames in 10 s, and had room for 100"
