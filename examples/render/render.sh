#!/bin/sh
# usage: vp run render.sh FOLDER [FRAMES [WIDTH]]
# Builds a scene, and renders it with Blender. A later attempt of the job renders only the frames that are missing or out of date.
set -eu
mkdir -p "$1"
folder=$(cd "$1" && pwd) frames=${2:-24} width=${3:-640} scene=$(dirname "$0")/scene.py

need --name scene -m 1G --retry 3 -i "$scene" -o "$folder/shot.blend" --log "$folder/scene.log" \
	blender -b --factory-startup --python-exit-code 1 -P "$scene" -- "$folder/shot.blend" "$frames" "$width"

need --each "1-$frames" --name beauty -c 2 -m 1G --retry 3 --evict park \
	-i "$folder/shot.blend" -o "$folder/frame-{04}.bmp" --log "$folder/logs/{04}.log" \
	blender -b "$folder/shot.blend" -t 2 -o "$folder/frame-####" -f '{}'

echo "$frames frames are in $1"
