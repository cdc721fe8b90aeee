#!/bin/sh
# Forks COUNT sleepers, and reports each one's end as it comes.
# usage: reaper.sh COUNT
started=0
while [ "$started" -lt "$1" ]; do
	sleep 86400 &
	started=$((started + 1))
done
echo "ready $$"
while :; do
	wait -n -p pid
	echo "reaped $pid $?"
done
