# Needs whose first attempt overruns, or may be evicted or lost. Each attempt prints VP_RESUME and its scene, which some first attempts save again.
hello
frame() {
	read -r scene <"$WORK/$1"
	echo "= $1 attempt $VP_ATTEMPT $VP_RESUME $scene"
	[ "$VP_ATTEMPT" = 1 ] || exit 0
	case $1 in *saved) echo new >"$WORK/$1" ;; esac
	case $1 in
	overruns*) sleep 600 ;;
	*) echo "= $1 home $(whereami)"; sleep 3 ;;
	esac
}
for name in overruns overruns-saved; do need --retry 20 --on timeout --timeout 1 -i "$WORK/$name" frame $name & done
for name in struck struck-saved; do need --retry 20 --evict TERM:1 -i "$WORK/$name" frame $name & done
collect
leave 0
