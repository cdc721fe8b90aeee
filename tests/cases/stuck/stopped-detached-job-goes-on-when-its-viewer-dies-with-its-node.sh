# A user attaches to a detached job and presses Ctrl-Z. The client is then killed, and its node with it. The job goes on, as it does when
# only the client is killed. Control: the node lives.
cluster 5
job=$(VP_NODE=1 vp run --detach --place here -c 'until [ -e go ]; do echo tick; sleep 0.1; done')
start viewer env VP_NODE=5 vp attach "$job"
await said viewer tick
# Not in a loop of this shell's, since bash leaves its loops when a child is stopped by SIGTSTP.
timeout 30 sh -c "kill -TSTP ${pid_of[viewer]}; until grep -q '^State:.T' /proc/${pid_of[viewer]}/status; do sleep 0.1; done" ||
	fail "set-up: the client did not stop"
await listed "map(select(.pid == $job))[0].state == \"stopped\""
trigger vp cluster kill 5
signal KILL viewer
trigger vp cluster restart 5 >/dev/null
touch go
try wait 25 vp wait "$job"
[ "$status" = 0 ] || fail "the job is still stopped: $(vp jobs --json | jq -c '.[0] | {state, client, waiting_for}')"
