# A script outside any cluster is probed and signalled by the PID that its caller knows. Its $! is a cluster's,
# which no process of the machine can have, so a `kill` from outside that uses it fails, and hits nobody. Control: dash.
start holder "$(either vsh dash)" -c 'trap "echo trapped; kill \$!; exit 3" USR1; sleep 20 & echo $!; wait'
await said holder .
control || (($(cat holder.out) >= 1 << 22)) || fail "$(cat holder.out) could be a stranger's PID"
! ended holder || fail "its caller's PID cannot be probed"
signal USR1 holder
finish holder 10
[[ $status = 3 && $output = *trapped ]] || fail "$seen"
