# Needs keep a step for each attempt in their checkpoint, and say what they found there. Every attempt overruns until it finds two steps.
# The first attempt of "saved" saves its scene again, and "failing" fails by itself instead.
cd "$WORK" || exit
hello
frame() {
	read -r scene <"$1.scene"
	steps=$(cat "$VP_CHECKPOINT"/* 2>/dev/null | tr -d '\n')
	echo "= $1 found $VP_ATTEMPT $VP_RESUME $(ls -A "$VP_CHECKPOINT" | wc -l) ${scene:--} ${steps:--}"
	echo "= $1 home $(whereami)"
	case $1:$steps in
	failing:*) [ "$VP_ATTEMPT" -lt 4 ] || { echo whole >"$1"; exit; } ;;
	*,*,) echo whole >"$1"; exit ;;
	esac
	echo "$scene," >"$VP_CHECKPOINT/$VP_ATTEMPT"
	[ "$1" != failing ] || exit 1
	[ "$1:$VP_ATTEMPT" != saved:1 ] || echo new >"$1.scene"
	echo "= $1 kept $VP_ATTEMPT"
	sleep 600
}
for name in steady saved failing; do need --retry 40 --on timeout,fail --timeout 3 -i $name.scene -o $name frame $name 3>&- & done
collect
leave 0
