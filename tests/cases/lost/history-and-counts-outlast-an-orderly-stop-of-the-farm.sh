# The guide's upgrade, as a script does it: let the jobs end, stop every daemon with SIGTERM, and start them. "Statuses, counts ... are
# kept", and the history "outlasts any restart of the farm". Control: the operator takes 3 s between the first two steps.
plan='--cores 2' machines 4
on_all() {
	for n in 1 2 3 4; do start "$1$n" on "$n" vp cluster "$1" "$n"; done
	for n in 1 2 3 4; do finish "$1$n" 30; done
}
have_stopped() { ! pgrep -f 'vpd --config' >/dev/null; }
for upgrade in 1 2 3; do
	job=$(on 4 vp run -d -c 'for f in 1 2 3 4 5 6 7; do need true & done; wait; need false; true')
	on 4 vp wait "$job"
	if control; then sleep 3; fi
	on_all stop
	await have_stopped
	on_all restart
	await all_up 4
	counts=$(on 1 vp jobs --json "$job" | jq -c '.[0] | [.done, .failed, .exact]')
	try frames 20 on 1 vp frames --json "$job"
	[ "$counts $(jq length frames.out)" = '[7,1,true] 8' ] ||
		fail "done, failed and exact are $counts, and vp frames lists $(jq length frames.out) of 8, with status $status"
done
