# A kill that is repeated under the same --request-id does not reach the next owner of its number, although each coordinator has
# been started again in turn since. Control: it is not repeated.
# Time limit: 240 s
cluster 4
coordinators=$(vp nodes --json | jq '.[] | select(.role == "coordinator").node')
VP_NODE=$(vp nodes --json | jq '.[] | select(.role != "coordinator").node')
export VP_NODE
start job vp run --place here -c '
	sleep 1000 & first=$!; echo $first; wait $first
	until [ "${next-}" = $first ]; do
		([ $VPID != $first ] || { echo reused; until [ -e over ]; do sleep 0.1; done; }) & next=$!; wait $next; last=$?
	done
	echo status $last'
await said job .
target=$(cat job.out)
vp kill --request-id once "$target"
for node in $coordinators; do
	vp cluster restart "$node" >/dev/null
	await eval '[ "$(vp nodes --json | jq "map(select(.role == \"coordinator\" and .state == \"up\")) | length")" = 3 ]'
	sleep 1
done
within 150 said job reused || fail "set-up: the number was not given out again"
trigger try repeat 20 vp kill --request-id once "$target"
touch over
finish job 20
expect 0 "$target reused status 0"
