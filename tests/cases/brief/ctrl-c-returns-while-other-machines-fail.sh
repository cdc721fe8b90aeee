# Nodes crash one after another, 3 s apart, and the first had one of a shot's workers. Ctrl-C still gives the prompt back
# before the failures pause, though the shot's trap signals a group.
cluster 16
export VP_NODE=1
read -r lost kept idle < <(vp nodes --json | jq -r '[.[] | select(.role != "coordinator" and .node != 1).node] | join(" ")')
start shot vp run --place here -c '
	set -m
	{ migrate $1 && echo on && sleep 1000; } &
	{ trap "" INT; migrate $2 && echo on && sleep 1000; } &
	trap "kill -TERM -- -$!; wait; exit 5" INT
	wait' vsh "$lost" "$kept"
await eval '[ "$(grep -c ^on shot.out)" = 2 ]'
vp cluster kill "$lost"
trigger start others bash -c 'for n in $0; do sleep 3; vp cluster kill $n; done' "$idle"
sleep 5
signal INT shot
finish shot 12
[ "$status" = 5 ] || fail "$seen"
