#!/bin/sh
# The demo's job: GROUPS process groups, each a leader and WORKERS sleepers. At Ctrl-C each leader prints
# how many of its workers were interrupted, and how many had been lost with a node.
# usage: demo-shot.sh GROUPS WORKERS

collect() {
	trap '' INT
	interrupted=0 lost=0
	for pid in $workers; do
		wait "$pid"
		case $WAIT_REASON in
		'killed by signal INT') interrupted=$((interrupted + 1)) ;;
		'killed by node failure') lost=$((lost + 1)) ;;
		esac
	done
	echo "$interrupted $lost"
	exit
}

lead() {
	set +m
	trap collect INT
	workers='' left=$1
	while [ $((left -= 1)) -ge 0 ]; do
		{ trap - INT; echo up; exec sleep 86400; } &
		workers="$workers $!"
	done
	echo up
	while :; do sleep 1000; done # Not `wait`, which would throw the statuses away.
}

echo $$
trap 'wait; exit 130' INT
set -m
left=$1
while [ $((left -= 1)) -ge 0 ]; do
	lead "$2" &
done
set +m
wait
