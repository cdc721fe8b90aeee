#!/bin/sh
# Sends COUNT signals to one process, or to a group of four, for each line of input that says which.
# usage: signals.sh COUNT
listen() {
	trap '' USR1
	sleep 86400 &
	idler=$! trapped=0
	trap 'trapped=$((trapped + 1))' USR1
	trap 'echo "trapped $trapped"; kill "$idler" 2>/dev/null; exit' TERM
	echo "up"
	while :; do wait "$idler"; done
}

team() {
	set +m
	listen & listen & listen &
	listen
}

listen &
process=$!
set -m
team </dev/null &
group=-$!
set +m

while read -r which && [ "$which" != done ]; do
	[ "$which" = group ] && target=$group || target=$process
	sent=0
	while [ "$sent" -lt "$1" ]; do
		kill -s USR1 -- "$target" || exit
		sent=$((sent + 1))
	done
	echo "sent"
done
kill -s TERM -- "$process" "$group"
wait
