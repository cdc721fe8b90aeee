# A kill gives 75, and arrives all the same. Its repeat under the ID that `vp` printed does not reach the next owner of the number.
# Control: it is not repeated.
# Time limit: 200 s
cluster 4
export VP_NODE=1
start job vp run --place here -c '
	sleep 1000 & first=$!; echo $first; wait $first
	until [ "${next-}" = $first ]; do
		([ $VPID != $first ] || { echo reused; until [ -e over ]; do sleep 0.1; done; }) & next=$!; wait $next; last=$?
	done
	echo status $last'
await said job .
target=$(cat job.out)
vp migrate "$target" 4
vp cluster pause 4 >/dev/null
try first 10 vp kill --timeout 2 "$target"
vp cluster resume 4 >/dev/null
id=$(sed -n 's/.*--request-id //p' first.err)
[ "$status" = 75 ] || fail "set-up: $seen"
within 150 said job reused || fail "set-up: the number was not given out again"
trigger try repeat 20 vp kill --request-id "$id" "$target"
touch over
finish job 20
expect 0 "$target reused status 0"
