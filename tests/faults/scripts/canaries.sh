# Keeps one child on each of NODES nodes, and replaces it when it dies. Run with --place here on a node that is spared.
# usage: canaries.sh WITNESS NODES TICK
. "${0%/*}/common.sh"
witness=$1 nodes=$2 tick=$3

canary() {
	until migrate "$node" 2>/dev/null; do sleep 0.5; done
	[ $((node % 10)) != 3 ] || exec "$witness" canary "$node"
	say perched "$node"
	while sleep "$tick"; do say tick; done
}

keep() {
	while :; do
		spawn canary
		wait $!
		say reaped $! $? - "$WAIT_REASON"
	done
}

say leader
node=0
while [ $((node += 1)) -le "$nodes" ]; do spawn keep; done
wait
