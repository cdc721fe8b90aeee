#!/bin/sh
# usage: vp run render.sh FOLDER [FRAMES [WIDTH]]
# Renders a shot with Blender. Every frame is started at once, and `need` lets as many run as the farm has room for.
set -u
mkdir -p "$1" && folder=$(cd "$1" && pwd) || exit
frames=${2:-24} width=${3:-640}

need -m 1G --retry 3 blender -b --factory-startup --python-exit-code 1 -P "$(dirname "$0")/scene.py" \
	-- "$folder/shot.blend" "$frames" "$width" >/dev/null || exit

for frame in $(seq "$frames"); do
	need -c 2 -m 1G --retry 3 blender -b "$folder/shot.blend" -t 2 -o "$folder/frame-####" -f "$frame" >/dev/null &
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
