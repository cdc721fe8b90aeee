# `vp resume` gives a job one successor, though it is asked many times at once while the first coordinator dies. It follows the
# attempts that the cluster made by itself, and refuses what cannot be resumed, and other users. Control: no coordinator fails.
refused() {
	try refusal 10 "${@:2}"
	[ "$status" = 1 ] && grep -q "$1" refusal.err || fail "${*:2}: $seen"
}
cluster 6
export VP_NODE=4
refused 'no such job' vp resume 12345678
plain=$(vp run --retry 0 -c 'echo $$')
refused 'started with --detach' vp resume "$plain"

job=$(vp run --detach --retry 1 --output log -c 'echo $VP_ATTEMPT; [ $VP_ATTEMPT = 1 ] && migrate 6 && : >begun && sleep 100; [ $VP_ATTEMPT = 2 ] || until [ -e go ]; do sleep 0.1; done; exit 3')
await test -e begun
refused 'has not ended' vp resume "$job"
vp cluster kill 6 >/dev/null
try first 20 vp wait "$job"
expect 3 ''
refused 'not permitted' attacker vp resume "$job"

first=$(vp nodes --json | jq 'map(select(.role == "coordinator" and .state == "up"))[0].node')
[ "$first" != 4 ] || VP_NODE=5
for n in 1 2 3 4 5 6; do
	start "asker$n" vp resume "$job"
	[ $n != 3 ] || trigger vp cluster kill "$first" >/dev/null
done
# Those that come once it has begun are told that it has not ended.
for n in 1 2 3 4 5 6; do
	finish "asker$n" 30
	[ "$status" = 1 ] && grep -qE 'has not ended|run again by itself' "asker$n.err" || expect 0 "${successor:=$output}"
done
refused 'has not ended\|run again by itself' vp resume "$job"
touch go
try second 30 vp wait "${successor-none}"
expect 3 ''
# The successor may have been lost with the coordinator, and it has its retry back.
[[ $(paste -sd' ' log) =~ ^1\ 2(\ 3|\ 4|\ 3\ 4)$ ]] || fail "the attempts were $(paste -sd' ' log)"
vp jobs --json | jq -e 'map(.notices // "" | select(test("it resumes"))) | length == 1' >/dev/null || fail "$(vp jobs)"
