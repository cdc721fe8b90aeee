# A kill that is repeated under the same --request-id never delivers twice, also when its target has ended and another process has
# been given that number. Control: it is not repeated.
# Time limit: 200 s
cluster 1
start job vp run -c '
	sleep 1000 & first=$!; echo $first; wait $first
	until [ "${next-}" = $first ]; do
		([ $VPID != $first ] || { echo reused; until [ -e over ]; do sleep 0.1; done; }) & next=$!; wait $next; last=$?
	done
	echo status $last'
await said job .
target=$(cat job.out)
vp kill --request-id once "$target"
within 150 said job reused || fail "set-up: the number was not given out again"
trigger try repeat 20 vp kill --request-id once "$target"
touch over
finish job 20
expect 0 "$target reused status 0"
