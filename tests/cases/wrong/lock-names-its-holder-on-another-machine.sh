# F_GETLK gives the PID of the job's frame that holds a lock on another machine, and not 0, which `kill` would take for the caller's group.
# Control: both are on one machine.
machines 2
file_server 1 2
cat >holder <<'END'
#!/usr/bin/python3
import fcntl, os, time
file = open("files/lock", "a")
fcntl.lockf(file, fcntl.LOCK_EX)
open("held", "w").close()
time.sleep(1000)
END
cat >stopper <<'END'
#!/usr/bin/python3
import fcntl, os, struct, time
while not os.path.exists("held"): time.sleep(0.05)
with open("files/lock", "a") as file:
    os.kill(struct.unpack("hhqqi4x", fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0)))[4], 15)
END
chmod +x holder stopper
try shot 20 on 1 vp run --place here -c "./holder & holder=\$!; (migrate $(either 2 1); exec ./stopper); wait \$holder 2>/dev/null; echo holder \$?"
expect 0 "holder 143"
