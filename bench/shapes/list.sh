#!/bin/sh
# Makes a list, reads it back a line at a time, and keeps the PIDs so that its trap can kill them.
# usage: list.sh GROUPS SIZE
render() {
	echo "frame $1 started"
	sleep 86400
}

list=$(
	frame=0
	while [ "$frame" -lt $(($1 * $2)) ]; do
		echo "$frame scene$((frame / $2)).usd"
		frame=$((frame + 1))
	done
)

pids=''
trap 'kill $pids 2>/dev/null; wait; echo "stopped"; exit 130' INT
while read -r frame scene; do
	render "$frame" "$scene" &
	pids="$pids $!"
done <<END
$list
END
wait
