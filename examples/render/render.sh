#!/bin/sh
# usage: render.sh FOLDER [FRAMES [WIDTH]]
# Renders the frames of scene.pov side by side. An ordinary script: under `vp run`, each `&` lands on a node
# of its own, and under any other sh it renders on one machine.
set -u
folder=$1 frames=${2:-12} width=${3:-640}
scene=$(dirname "$0")/scene.pov
mkdir -p "$folder" || exit

render() {
	exec povray "+I$scene" "+O$folder/frame" +FP "+W$width" "+H$((width * 3 / 4))" +WT2 -D \
		+KFI1 "+KFF$((frames + 1))" "+SF$1" "+EF$1" </dev/null >/dev/null 2>&1
}

todo=$(seq "$frames")
while [ -n "$todo" ]; do
	started=
	for frame in $todo; do
		render "$frame" &
		started="$started $frame:$!"
	done
	todo=
	for entry in $started; do
		frame=${entry%:*}
		if wait "${entry#*:}"; then
			echo "frame $frame is done"
		elif [ "${WAIT_REASON-}" = "killed by node failure" ]; then
			echo "frame $frame was lost with its node, and will be rendered again"
			todo="$todo $frame"
		else
			echo "frame $frame failed: ${WAIT_REASON-see povray's own output}" >&2
			exit 1
		fi
	done
done
