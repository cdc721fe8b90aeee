# How a process keeps its record: "PID COUNT WORD...", on the job's stdout. COUNT rises by one with each line,
# so a second copy of the process, an old image of it, or a line lost on the way all show.
line=0
say() { echo "$VPID $((line += 1)) $*"; }
leave() { say bye "$1"; exit "$1"; }

spawn() {
	{ line=0; "$@"; } &
	say forked $!
}

# Collects every child, and probes each one's PID once it has been collected.
reap() {
	say ready
	while :; do
		child=
		wait -n -p child
		status=$? reason=$WAIT_REASON
		[ -n "$child" ] || { [ $status = 127 ] && break; continue; }
		kill -0 "$child" 2>/dev/null
		say reaped "$child" $status $? "$reason"
	done
	say childless
}
