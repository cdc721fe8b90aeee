#!/bin/sh
# usage: even_groups.sh GROUPS SIZE. A shot whose workers each print an empty line and sleep, until Ctrl-C.
lead() {
	set +m
	trap 'trap "" INT; wait; exit 0' INT
	workers=0
	while [ $((workers += 1)) -le "$1" ]; do
		{ trap - INT; echo; exec sleep 86400; } &
	done
	while :; do sleep 86400; done
}

trap 'trap "" INT; wait; exit 130' INT
set -m
groups=0
while [ $((groups += 1)) -le "$1" ]; do
	lead "$2" </dev/null &
done
set +m
while :; do sleep 86400; done
