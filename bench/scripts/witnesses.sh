#!/bin/sh
# usage: witnesses.sh NODE... Puts a child on each node, and prints that node and the reason as each child ends.
# shellcheck disable=SC3045,SC2154  # vsh has `wait -n -p`.
for node; do
	{ migrate "$node" && echo "placed" && exec sleep 86400; } &
	eval "node_of_$!=$node"
done
for node; do
	wait -n -p child
	eval "echo ended \$node_of_$child \$WAIT_REASON"
done
