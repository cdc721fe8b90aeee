#!/bin/sh
# Each parent starts one child at a time and waits for it, then prints a hash of the statuses.
# usage: churn.sh PARENTS CHILDREN [again]      With "again", each repeats that until Ctrl-C.
parent() {
	k=0 hash=0
	while [ "$k" -lt "$1" ]; do
		exit $((k % 100)) &
		wait $!
		hash=$(( (hash * 31 + $?) % 1000003 )) k=$((k + 1))
	done
	echo "collected $hash"
}

repeat() {
	trap - INT
	while :; do parent "$1"; done
}

started=0
while [ "$started" -lt "$1" ]; do
	if [ "$3" = again ]; then repeat "$2" & else parent "$2" & fi
	started=$((started + 1))
done
wait
