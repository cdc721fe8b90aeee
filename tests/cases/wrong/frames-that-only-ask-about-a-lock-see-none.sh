# Programs on two machines keep asking whether a file in /tmp is locked, as status commands do. Nobody else locks it, so
# they see no lock, and one of them can always take it. Control: both are on one machine.
machines 2
cat >asker <<'END'
#!/usr/bin/python3
import fcntl, os, struct, sys, time
file, takes, wrong = open("/tmp/lock", "a+"), sys.argv[1] == "takes", 0
open("ready-" + sys.argv[2], "w").close()
while not (os.path.exists("ready-1") and os.path.exists("ready-2")): time.sleep(0.01)
end = time.time() + 3
while time.time() < end:
    if takes:
        try: fcntl.lockf(file, fcntl.LOCK_EX | fcntl.LOCK_NB); fcntl.lockf(file, fcntl.LOCK_UN)
        except BlockingIOError: wrong += 1
    else:
        wrong += fcntl.fcntl(file, fcntl.F_GETLK, struct.pack("hhqqi4x", fcntl.F_WRLCK, 0, 0, 0, 0))[0] != fcntl.F_UNLCK
os.write(1, b"%d\n" % wrong)
END
chmod +x asker
try shot 30 on 1 vp run --place here -c "./asker asks 1 & (migrate $(either 2 1); exec ./asker asks 2); wait"
expect 0 "0 0"
rm ready-*
try shot 30 on 1 vp run --place here -c "./asker takes 1 & (migrate $(either 2 1); exec ./asker asks 2 >/dev/null); wait"
expect 0 0
