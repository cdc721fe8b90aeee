# studio.sh FOLDER [TAG] <FRAMES: renders a kept layer, one that may be parked, and one for machines with that tag. Run with --retry.
cd "$1" && read -r frames || exit
layer() {
	name=$1 list=$2 rows=$3
	shift 3
	need --each "$list" --name "$name" --retry 20 --hold "$@" -i "$name{}.scene" -o "$name{}" --log "logs/$name{}" \
		/bin/sh /mnt/jobs/tracer "$name{}.scene" "$name{}" "$rows" 3>&- &
	layers="$layers $!"
}
layer sim 1-2 24 --keep=30
layer beauty "$frames" 8 -r brush=1 --evict park
[ -z "$2" ] || layer burst 1-3 8 -t "$2" --evict park
for layer in $layers; do wait "$layer" || status=$?; done
exit "${status:-0}"
