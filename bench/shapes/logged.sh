#!/bin/sh
# Each group's output goes through a pipe to a loop that labels it.
# usage: logged.sh GROUPS SIZE
scene() {
	frame=$1
	while [ "$frame" -lt "$2" ]; do
		{ echo "$frame started"; exec sleep 86400; } &
		frame=$((frame + 1))
	done
	wait
}

label() {
	while IFS= read -r line; do
		printf '%s %s\n' "$1" "$line"
	done
}

trap 'trap "" TERM; kill 0; wait; echo "stopped"; exit 130' INT
number=0
while [ "$number" -lt "$1" ]; do
	scene $((number * $2)) $(((number + 1) * $2)) 2>&1 | label frame &
	number=$((number + 1))
done
wait
