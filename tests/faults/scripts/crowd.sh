# A process group for each SIZE, whose members record their signals until Ctrl-C. Every seventh is a real program.
# usage: crowd.sh WITNESS SIZE...
. "${0%/*}/common.sh"
witness=$1; shift
signals='USR1 USR2 ALRM URG VTALRM PROF'

member() {
	[ $((k % 7)) != 3 ] || exec "$witness" member $((k % 100))
	stop=
	for signal in $signals; do trap "say got $signal" "$signal"; done
	trap 'say got INT; stop=1' INT
	say born "$group"
	while [ -z "$stop" ]; do
		sleep 0.5
		say tick
	done 2>/dev/null
	leave $((k % 100))
}

lead() {
	set +m
	group=$VPID last=$((k + size))
	while [ $((k += 1)) -le $last ]; do spawn member; done
	reap
	leave $((size % 100))
}

trap '' INT $signals
say leader
k=0
set -m
for size; do
	spawn lead </dev/null
	k=$((k + size))
done
set +m
reap
leave 42
