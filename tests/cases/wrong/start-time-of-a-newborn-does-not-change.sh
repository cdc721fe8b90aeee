# A process's start time is the same in its first moments as later. psutil knows a process by it.
cat >shot.py <<'END'
import os, signal, time
def start_of(pid):
    with open(f"/proc/{pid}/stat") as stat:
        return stat.read().rpartition(")")[2].split()[19]
starts = {}
for _ in range(50):
    child = os.fork()
    if child == 0:
        signal.pause()
    starts[child] = start_of(child)
time.sleep(0.2)
print(sum(start_of(child) != start for child, start in starts.items()), "changed")
for child in starts:
    os.kill(child, signal.SIGKILL)
    os.waitpid(child, 0)
END
trigger cluster 2
if control; then try shot 30 python3 shot.py; else try shot 30 vp run python3 shot.py; fi
expect 0 "0 changed"
