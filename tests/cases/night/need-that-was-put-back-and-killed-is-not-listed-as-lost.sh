# A user is out of processes, so two needs cannot start, and go back to the queue. They are killed there, and end at once. `vp frames`
# and `vp jobs` say how they ended, and blame no node. Control: they start, and are killed as they run.
plan='--cores 2' machines 1
trigger sed -i '1i user_processes = 32' /run/farm/198.18.0.1/private/node-1.toml
on 1 vp cluster restart 1 >/dev/null
await all_up 1
uid=$((70000 + RANDOM)) # The kernel counts the processes of a user across all cases.
as_user=(setpriv --reuid "$uid" --regid "$uid" --clear-groups)
start shot on 1 "${as_user[@]}" vp run -c 'sleep 600 & echo $$ $!; wait
	need /bin/sleep 600 & first=$!
	need --retry 1 /bin/sleep 600 & second=$!
	sleep 600 & echo next $!; wait $!
	kill $first $second; wait $first; echo $?; wait $second; echo $?'
await said shot .
read -r job gate <shot.out
for n in $(seq 32); do start "hog$n" "${as_user[@]}" sleep 600; done
await eval '(($(pgrep -cxu "$uid" sleep) == 32))'
on 1 vp kill "$gate"
frames() { on 1 vp frames "$job" --json | jq -c "$1"; }
await eval '[ "$(frames "map(select(.started)) | length")" = 2 ]'
on 1 vp limit "$job" --cores 0 >/dev/null
await eval '[ "$(frames "map(.state) | unique")" = "[\"$(either queued running)\"]" ]'
await said shot next
on 1 vp kill "$(sed -n 's/next //p' shot.out)"
finish shot 20
[[ $status = 0 && $output = *' 143 143' ]] || fail "$seen"
told() { frames 'map([.state, .status, .exact])'; }
is_right() { [ "$(told)" = '[["failed",143,true],["failed",143,true]]' ]; }
within 10 is_right || fail "vp frames gives $(told)"
counted() { on 1 vp jobs --json | jq -e '.[0].failed == 2' >/dev/null; }
within 10 counted || fail "vp jobs gives $(on 1 vp jobs --json | jq -c .)"
