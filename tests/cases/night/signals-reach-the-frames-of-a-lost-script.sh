# Frames that an earlier attempt has begun are still the job's: it does not end before them, and its signals, Ctrl-Z and Ctrl-C reach them.
. lib/lost_script.sh
overlap() {
	"$1" --retry 1 need --each 1-8 -o 'out/{}' ./render {}
	lose_script
	await have_begun 6
}
nothing_is_left() { listed 'length == 0' || fail "the job has ended, and these are left: $(vp ps)"; }

for attempt in first latest; do
	overlap submit
	[ $attempt = first ] || job=$(latest)
	vp kill -s STOP --job "$job"
	are_all_stopped true || fail "SIGSTOP has left: $(vp ps)"
	vp kill -s CONT --job "$job"
	are_all_stopped false || fail "SIGCONT has left: $(vp ps)"
	vp kill --job "$job"
	try shot 30 vp wait "$job"
	expect 143 ''
	nothing_is_left
done

for way in submit in_foreground; do
	overlap $way
	[ $way != submit ] || start client vp attach "$job"
	await sh -c "vp jobs --json | jq -e 'any(.client != null)' >/dev/null"
	signal TSTP client
	within 30 are_all_stopped true || fail "Ctrl-Z has left: $(vp ps)"
	await grep -q '^State:.T' "/proc/${pid_of[client]}/status"
	signal CONT client
	within 30 are_all_stopped false || fail "fg has left: $(vp ps)"
	signal INT client
	finish client 30
	[ "$status" = 130 ] || fail "$seen"
	nothing_is_left
done

submit --retry 1 --overlap -c '[ $VP_ATTEMPT = 1 ] || { echo $$ >comp; exit; }; need --each 1-5 -o out/{} ./render {}'
lose_script
await test -s comp
start shot vp wait "$(cat comp)"
within 30 sh -c 'vp jobs --json | grep -q "frames that an earlier attempt has begun"' || fail "nothing says what the job waits for: $(vp jobs)"
! ended shot || fail "the job has ended before its frames"
touch go
finish shot 30
expect 0 ''
nothing_is_left
