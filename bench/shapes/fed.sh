#!/bin/sh
# A pipeline feeds each group its frames. However the script exits, it kills its process group.
# usage: fed.sh GROUPS SIZE
trap 'exit 130' INT TERM
trap 'trap "" TERM; kill 0' EXIT

frames() {
	frame=$1
	while [ "$frame" -lt "$2" ]; do
		echo "$frame"
		frame=$((frame + 1))
	done
}

render_each() {
	while read -r frame; do
		{ echo "frame $frame started"; sleep 86400; } &
	done
	wait
}

scene=0
while [ "$scene" -lt "$1" ]; do
	frames $((scene * $2)) $(((scene + 1) * $2)) | render_each &
	scene=$((scene + 1))
done
wait
