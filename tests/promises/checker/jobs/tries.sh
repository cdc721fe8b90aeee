# tries.sh SECONDS [spent]: needs that fail, overrun or are evicted, with retries to spare. Each subshell says the status that was due, and the one that came.
# With "spent", one more has no retry, and is there to meet a deadline.
seconds=$1
hello
try() {
	be "$1"
	hello
	due=$2
	shift 2
	need "$@"
	say tried "$due" $?
}
# SIGTERM ends this with status 0, before it has made its file. Its local folder keeps it from moving.
meek() {
	trap 'exit 0' TERM
	echo "= $me home $(whereami)"
	sleep "$seconds" &
	wait $! && : >"$WORK/$me"
}
finish() { if [ -e "$WORK/$me" ]; then say picture whole; else say picture missing; fi; }
{ try fails 0 --retry 20 --on fail /bin/sh -c '[ $VP_ATTEMPT -ge 3 ]'; leave 0; } &
{ try overruns 124 --retry 20 --timeout 0.5 /bin/sh -c 'trap "exit 0" TERM; sleep 600 & wait'; leave 0; } &
{ try recovers 0 --retry 20 --on timeout --timeout 2 /bin/sh -c '[ $VP_ATTEMPT -ge 2 ] || sleep 600'; leave 0; } &
{ try punctual 7 --retry 20 --timeout 60 /bin/sh -c 'sleep 1; exit 7'; leave 0; } &
{ try evicted 0 --retry 20 --local-tmp --evict TERM:1 meek; finish; leave 0; } &
{ try requeued 0 --retry 20 --local-tmp meek; finish; leave 0; } &
if [ $# = 2 ]; then { try spent 143 --local-tmp meek; finish; leave 0; } & fi
collect
leave 0
