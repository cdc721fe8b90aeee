# A kill that is repeated under the same --request-id does not reach the next owner of its number, although all the coordinators
# have died together since, and with them the node that it was sent through. Control: it is not repeated.
# Time limit: 300 s
cluster 5
coordinators=$(vp nodes --json | jq '.[] | select(.role == "coordinator").node')
read -r VP_NODE through < <(vp nodes --json | jq -r '[.[] | select(.role != "coordinator").node] | join(" ")')
export VP_NODE
start job vp run --place here -c '
	sleep 1000 & first=$!; echo $first; wait $first
	until [ "${next-}" = $first ]; do
		([ $VPID != $first ] || { echo reused; until [ -e over ]; do sleep 0.1; done; }) & next=$!; wait $next; last=$?
	done
	echo status $last'
await said job .
target=$(cat job.out)
VP_NODE=$through vp kill --request-id once "$target"
vp cluster kill $coordinators "$through" >/dev/null
vp cluster restart $coordinators "$through" >/dev/null
within 150 said job reused || fail "set-up: the number was not given out again"
trigger try repeat 20 vp kill --request-id once "$target"
touch over
finish job 20
expect 0 "$target reused status 0"
