# One group that forks without pause until SIGUSR1 ends it. A child that escaped would keep the job alive for a day.
# Watchers in the group record whether they had the signal by the time that they saw it kill a child.
# usage: storm.sh FORKERS WATCHERS
. "${0%/*}/common.sh"

breed() {
	n=0
	while [ $((n += 1)) -le 150 ]; do
		{ sleep 86400 & sleep 86400; } &
		sleep 0.02
	done
	sleep 86400
}

watch() {
	had=no
	for n in 1 2 3 4; do sleep 86400 & done
	trap 'had=yes' USR1
	while :; do
		child=
		wait -n -p child
		status=$? reason=$WAIT_REASON
		[ -n "$child" ] || { [ $status = 127 ] && exit; continue; }
		[ "$reason" != 'killed by signal USR1' ] || say effect $had
	done
}

say leader
i=0
while [ $((i += 1)) -le "$2" ]; do { line=0; watch; } & done
i=0
while [ $((i += 1)) -le "$1" ]; do breed & done
sleep 86400
