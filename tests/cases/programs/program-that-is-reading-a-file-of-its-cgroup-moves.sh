# A JVM keeps looking at its cgroup's files, so a move may find one open. The program moves, and reads on as it would have.
machines 2
file=/sys/fs/cgroup/cgroup.controllers
[ -e $file ] || file=/sys/fs/cgroup/memory/memory.limit_in_bytes # Version 1.
cat >look <<END
import os, time
whole = open("$file", "rb").read()
held, unread = open("$file", "rb", buffering=0), open("$file", "rb")
first = held.read(1)
print(os.getpid(), flush=True)
while not os.path.exists("go"): time.sleep(0.05)
assert whole and first + held.read() == whole == unread.read()
held.seek(0)
assert held.read() == whole
END
start job on 1 vp run --place here python3 look
await said job .
try move 20 on 1 vp migrate "$(cat job.out)" 2
[ "$status" = 0 ] || fail "$seen"
touch go
finish job 20
[ "$status" = 0 ] || fail "$seen"
