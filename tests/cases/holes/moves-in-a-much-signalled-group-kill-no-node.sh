# One user's 30,000 processes each signal their group, and 3,000 more then move at once. Each move carries what the group
# remembers of those signals, but no daemon grows large or falls silent. Control: 100 send a signal.
# Time limit: 150 s
cluster 4
bystander
start attack attacker vp run --place here -c 'migrate 2; trap "" USR1
	for i in $(seq $1); do (kill -s USR1 0); done
	for i in $(seq 3000); do { trap "migrate 3; exit" USR2; sleep 1000 & wait; } & done
	sleep 2; trap "" USR2; kill -s USR2 0; sleep 5; echo sent; kill 0' vsh "$(either 30000 100)"
within 90 said attack sent || fail "set-up: the job has not got to its end"
peak=$(for pid in $(pgrep -x vpd); do awk '/^VmHWM/ { print int($2 / 1024) }' "/proc/$pid/status"; done | sort -n | tail -n 1)
((peak < 256)) || fail "a daemon grew to $peak MiB"
unharmed 1
