# A script waits for another job's lock in /tmp, through a descriptor of its own, and its job is stopped. The holder ends. A third job, on
# another machine, gets the lock. The script gets it once it is continued. Control: it is not stopped.
machines 3
start holder on 1 vp run --place here -c 'migrate 2; flock /tmp/lock sh -c "echo held; until [ -e over ]; do sleep 0.1; done"'
await said holder held
cat >take <<'END'
#!/usr/bin/python3
import fcntl, os
print(os.getpid(), flush=True)
fcntl.flock(9, fcntl.LOCK_EX)
END
chmod +x take
start waiter on 1 vp run --place here -c 'migrate 2; exec 9>>/tmp/lock; ./take'
await said waiter .
pid=$(cat waiter.out)
is() { on 1 vp ps --pid "$pid" | grep -q "$1"; }
sleep 0.5  # Nothing shows that it has begun to wait.
trigger on 1 vp kill -s STOP "$pid"
trigger await is stopped
touch over
finish holder 20
expect 0 held
try third 15 on 1 vp run --place here -c 'migrate 3; flock /tmp/lock echo locked'
expect 0 locked
trigger on 1 vp kill -s CONT "$pid"
finish waiter 20
expect 0 "$pid"
