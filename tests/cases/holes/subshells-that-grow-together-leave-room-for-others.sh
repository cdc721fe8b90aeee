# Hundreds of subshells of one that has a value of 15 MB all begin to copy it at the same moment. They may be ended for want of
# memory, but the node's daemon stays near their user's limit of 512 MiB, and nobody else is harmed. Control: three subshells.
cluster 4
prlimit --data=$((3 << 30)) vp cluster restart 3 >/dev/null
bystander
start attack attacker vp run --place here -c 'migrate 3 || exit
	x=aaaaaaaaaaaaaaa; while [ ${#x} -lt 10000000 ]; do x=$x$x; done
	for i in $(seq "$1"); do { sleep 1; y=a$x; sleep 1; } & done; wait; echo over' vsh "$(either 400 3)"
await said attack over
most=$(cat /proc/[0-9]*/status 2>/dev/null | awk '/^VmHWM/ && $2 > most { most = $2 } END { print int(most / 1024) }')
[ "$most" -lt 1024 ] || fail "a daemon took $most MiB"
unharmed 1
