# While a frame holds a lock in /tmp, one on another machine is refused it, or times out; readers share it; and it is free once
# unlocked, though its holder lives on with the file open. Control: both are on one machine.
machines 2
cat >holder <<'END'
#!/usr/bin/python3
import fcntl, os, time
lock = open("/tmp/turn", "a")
for step, how in enumerate((fcntl.LOCK_EX, fcntl.LOCK_SH, fcntl.LOCK_UN)):
    fcntl.flock(lock, how)
    open(f"ready{step}", "w").close()
    while not os.path.exists(f"done{step}"): time.sleep(0.05)
END
cat >rival <<'END'
#!/bin/bash
for step in 0 1 2; do
	until [ -e ready$step ]; do sleep 0.05; done
	for how in -xn -sn -xw0.3; do flock $how /tmp/turn true; printf %s $?; done
	echo; : >done$step
done
END
chmod +x holder rival
try shot 30 on 1 vp run --place here -c "./holder & (migrate $(either 2 1); exec ./rival); wait"
expect 0 "111 101 000"
