# One of a machine's two daemons has been paused for so long that it is declared dead. `vp drain MACHINE` gives 0, and the daemon then
# goes on. Switching the machine off harms no job. Control: the daemon is not paused.
machines 4 2
state_is() { on 1 vp nodes --json | jq -e ".[$1 - 1].state | test(\"$2\")" >/dev/null; }
trigger on 4 vp cluster pause 7
trigger await state_is 7 down
try drain 20 on 1 vp drain 198.18.0.4
trigger on 4 vp cluster resume 7
if [ "$status" = 0 ]; then
	await state_is 7 'up|draining'
	start shot on 1 vp run -c 'for k in $(seq 16); do { until [ -e go ]; do sleep 0.1; done; } & pids="$pids $!"; done
		echo launched; for pid in $pids; do wait $pid || exit; done'
	await said shot launched
	on 4 vp cluster kill 7 8
	touch go
	finish shot 20
	[ "$status" = 0 ] || fail "the drain gave 0, the machine was switched off, and $seen"
fi
