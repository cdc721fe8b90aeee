#!/bin/sh
# Each parent starts one child at a time and waits for it, then prints a hash of the statuses.
# usage: churn.sh PARENTS CHILDREN
parent() {
	k=0 hash=0
	while [ "$k" -lt "$1" ]; do
		exit $((k % 100)) &
		wait $!
		hash=$(( (hash * 31 + $?) % 1000003 )) k=$((k + 1))
	done
	echo "collected $hash"
}

started=0
while [ "$started" -lt "$1" ]; do
	parent "$2" &
	started=$((started + 1))
done
wait
