#!/bin/sh
# usage: vp run render.sh FOLDER [FRAMES [WIDTH]]
# Renders a shot with Blender. Every frame is started at once, and `need` lets as many run as the farm has room for.
# Under `vp run --retry`, a later attempt renders only the frames that are missing or out of date.
set -u
mkdir -p "$1" && folder=$(cd "$1" && pwd) || exit
frames=${2:-24} width=${3:-640}

scene=$(dirname "$0")/scene.py
need -m 1G --retry 3 -i "$scene" -o "$folder/shot.blend" \
	blender -b --factory-startup --python-exit-code 1 -P "$scene" -- "$folder/shot.blend" "$frames" "$width" >/dev/null || exit

for frame in $(seq "$frames"); do
	need -c 2 -m 1G --retry 3 --evict park -i "$folder/shot.blend" -o "$folder/frame-$(printf %04d "$frame").bmp" \
		blender -b "$folder/shot.blend" -t 2 -o "$folder/frame-####" -f "$frame" >/dev/null &
	eval "frame_of_$!=$frame"
done

ended=0 failed=0
while [ $ended -lt "$frames" ]; do
	if wait -n -p pid; then
		outcome="is done"
	else
		outcome="failed: $WAIT_REASON, status $?"
		failed=$((failed + 1))
	fi
	ended=$((ended + 1))
	eval "frame=\$frame_of_$pid"
	echo "[$ended/$frames] frame $frame $outcome"
done
[ $failed -eq 0 ]
