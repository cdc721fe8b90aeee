# pictures.sh FOLDER: each picture's rows are marked by the run that wrote them, and stay in its machine's cache until the last. Run with --retry.
cd "$1" || exit
paint() {
	echo "= picture$1 home $(whereami)"
	exec /bin/sh -c 'for row in 1 2 3 4 5 6; do echo "$$.$VP_ATTEMPT $row"; sleep 0.4; done >"picture$0"' "$1"
}
# A discard for one node also fails the calls of its machine's other nodes, so a frame may fail by itself.
for k in 1 2 3 4; do
	need --retry 20 --on fail -o picture$k paint $k 2>/dev/null 3>&- &
	frames="$frames $!"
done
for frame in $frames; do wait "$frame" || status=$?; done
exit "${status:-0}"
