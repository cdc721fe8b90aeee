# One job waits for another's lock in /tmp, and is stopped, as by Ctrl-Z. The holder ends. A third job, on another machine, gets the lock,
# which nobody has. Control: the waiter is not stopped.
machines 3
start holder on 1 vp run --place here -c 'migrate 2; flock /tmp/lock sh -c "echo held; until [ -e over ]; do sleep 0.1; done"'
await said holder held
start waiter on 1 vp run --place here -c 'migrate 2; echo $VPID; exec flock /tmp/lock true'
await said waiter .
await grep -q -- '-> FLOCK' /proc/locks
trigger on 1 vp kill -s STOP "$(cat waiter.out)"
is_stopped() { on 1 vp ps --pid "$(cat waiter.out)" | grep -q stopped; }
trigger await is_stopped
touch over
finish holder 20
expect 0 held
try third 15 on 1 vp run --place here -c 'migrate 3; flock /tmp/lock echo locked'
expect 0 locked
