# tally_signals HABIT...: for each habit, a real program is sent a seeded series of signals, with repeats, while it is moved,
# and another while it is parked. Each must have had them all, in order. The control neither moves nor parks them.
#
#   returns   Its handlers return.                          masks     They block each other.
#   jumps     They leave by siglongjmp.                     threads   It has four threads.
#   reads     They read a pipe.                             forks     They fork, and wait.
#   executes  Some of them execute the program again.       blocks    It keeps blocking all, and executing itself.
#
# The last two block signals outside handlers, so only their counts are judged.
tally_signals() {
	local habit seed=0
	plan='--cores 1 --tag 3=lot' machines 4
	build receiver lib/signal_tally.c
	for habit; do
		tally_one "$habit" $((++seed)) move on 1 vp run --place here
		tally_one "$habit" $((++seed)) park on 1 vp run need -t lot --evict park
	done
}

move() { on 1 vp migrate "$1" $((RANDOM % 4 + 1)); }
park() { on 1 vp run --priority 1 need -t lot /bin/true && sleep 0.1; }
keep_doing() { until [ -e sent ]; do ! "$@" || echo disturbed; done; }

# tally_one HABIT SEED DISTURBANCE LAUNCHER...
tally_one() {
	local pid signals=(10 10 12 23 28 28 35) round order='cat'
	[[ $1 != executes && $1 != blocks ]] || order='sort'
	RANDOM=$2
	for round in {1..150}; do
		for _ in 1 2 3 4; do echo "kill -${signals[RANDOM % ${#signals[@]}]} \$1 || exit"; done
		echo "sleep 0.0$((RANDOM % 2))$((round % 10))"
	done >series
	rm -f sent
	start receiver "${@:4}" ./receiver "$1" 600
	await said receiver .
	pid=$(head -n 1 receiver.out)
	trigger start disturber keep_doing "$3" "$pid"
	trigger await said disturber disturbed
	try sender 60 on 1 vp run series "$pid"
	expect 0 ""
	touch sent
	trigger finish disturber 30
	within 20 ended receiver || on 1 vp kill -s TERM "$pid"
	finish receiver 10
	[ "$status" = 0 ] || fail "$1, $3: $seen"
	sed -n 's/^kill -\([0-9]*\) .*/\1/p' series | $order >wanted
	tail -n +2 receiver.out | $order >got
	cmp -s wanted got || fail "$1, $3: $(wc -l <got) signals of 600 came, which differ thus: $(diff wanted got | head -n 12 | xargs)"
}
