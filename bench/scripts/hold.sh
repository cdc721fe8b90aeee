#!/bin/sh
# usage: hold.sh CORES. Holds that many with sleepers, until Ctrl-C.
held=0
while [ $((held += 1)) -le "$1" ]; do
	need sleep 86400 &
done
wait
