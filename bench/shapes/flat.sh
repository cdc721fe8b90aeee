#!/bin/sh
# One loop, one parent and no traps. The workers ignore SIGINT, as POSIX has it, so Ctrl-C sends them SIGTERM.
# usage: flat.sh GROUPS SIZE
render() {
	echo "frame $1 started"
	sleep 86400
}

for frame in $(seq 0 $(($1 * $2 - 1))); do
	render "$frame" &
done
wait
