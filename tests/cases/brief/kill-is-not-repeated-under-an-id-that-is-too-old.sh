# After status 75, `vp kill` prints an ID with which to repeat it. A repeat that is too late to be judged is refused, and delivers
# nothing. The case puts an ID's time back by a day. Control: the ID is as it was printed, and the repeat succeeds.
cluster 4
export VP_NODE=1
start job vp run --place here -c 'migrate 4; trap "echo got" USR1; trap exit USR2; echo $$; while :; do sleep 1000 & wait $!; done'
await said job .
target=$(cat job.out)
vp cluster pause 4 >/dev/null
try first 10 vp kill -s USR1 --timeout 0.3 "$target"
vp cluster resume 4 >/dev/null
id=$(sed -n 's/.*--request-id //p' first.err)
[[ $status = 75 && $id =~ ^(.*@)([0-9]+)(-.*)$ ]] || fail "set-up: $seen"
control || id=${BASH_REMATCH[1]}$((BASH_REMATCH[2] - 86400))${BASH_REMATCH[3]}
await said job got

try repeat 10 vp kill -s USR1 --request-id "$id" "$target"
expect "$(either 75 0)" ''
vp kill -s USR2 "$target"
await eval '! vp kill -s 0 "$target"'
[ "$(grep -c got job.out)" = 1 ] || fail "the trap ran $(grep -c got job.out) times for one request"
