# Processes that move themselves, and record where they were before and after. Run with --place here.
# The first child only sits, for the client to move, until it is told to go.
# usage: hoppers.sh 'NODE...'...
. "${0%/*}/common.sh"

hop() {
	for node in $route; do
		from=$(whereami)
		migrate "$node" 2>/dev/null
		say hop $? "$from" "$node" "$(whereami)"
		sleep 0.1
	done
	leave 7
}

sit() {
	trap 'leave 8' TERM
	say sitting "$(whereami)"
	while :; do sleep 0.3; done
}

say leader
spawn sit
for route; do spawn hop; done
reap
leave 42
