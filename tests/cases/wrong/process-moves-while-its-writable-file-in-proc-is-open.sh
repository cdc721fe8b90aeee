# A child can be moved while its parent has a writable file of its in /proc open, and that file can still be read. Control: the child stays.
cat >look.py <<'END'
import os, subprocess, sys, time
child = subprocess.Popen(["/bin/sleep", "100"])
time.sleep(1)
files = [open(f"/proc/{child.pid}/{name}") for name in sys.argv[1:]]
print(child.pid, file=sys.stderr, flush=True)
while not os.path.exists("go"): time.sleep(0.05)
try: print("read" if all(file.read() for file in files) else "empty")
except OSError as error: print(error.strerror)
child.kill()
END
cluster 2
export VP_NODE=1
start look vp run --place here python3 look.py oom_score_adj
await grep -q . look.err
trigger vp migrate "$(cat look.err)" 2 2>move.err || fail "the move failed: $(cat move.err)"
touch go
finish look 20
expect 0 read
