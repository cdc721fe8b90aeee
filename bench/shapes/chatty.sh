#!/bin/sh
# Each worker prints three lines as it starts, and two from a trap as it stops. Every parent waits for its children.
# usage: chatty.sh GROUPS SIZE
render() {
	trap 'echo "frame $1 interrupted"; echo "frame $1 saved"; exit 1' TERM
	echo "frame $1 loading"
	echo "frame $1 loaded"
	echo "frame $1 started"
	sleep 86400 &
	wait
}

scene() {
	trap 'trap "" TERM; wait; exit 1' TERM
	frame=$1
	while [ "$frame" -lt "$2" ]; do
		render "$frame" &
		frame=$((frame + 1))
	done
	wait
}

trap 'trap "" TERM; kill 0; wait; echo "stopped"; exit 130' INT
number=0
while [ "$number" -lt "$1" ]; do
	scene $((number * $2)) $(((number + 1) * $2)) &
	number=$((number + 1))
done
wait
