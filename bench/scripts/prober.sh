#!/bin/sh
# After a line of input, probes the given processes round and round until Ctrl-C. All must be found.
# usage: prober.sh PID...
probes=0
trap 'echo "probed $probes"; exit 0' INT
echo "ready"
read -r _
while :; do
	for pid; do
		kill -s 0 "$pid" || exit
		probes=$((probes + 1))
	done
done
