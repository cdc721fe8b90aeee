#!/bin/sh
# Subshells inside subshells, all in one process group, which Ctrl-C's trap kills.
# usage: nested.sh GROUPS SIZE
trap 'kill 0' INT

scene=0
while [ "$scene" -lt "$1" ]; do
	(
		frame=$((scene * $2))
		while [ "$frame" -lt $(((scene + 1) * $2)) ]; do
			(echo "frame $frame started"; sleep 86400) &
			frame=$((frame + 1))
		done
		wait
	) &
	scene=$((scene + 1))
done
wait
