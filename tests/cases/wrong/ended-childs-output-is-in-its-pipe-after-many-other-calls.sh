# A parent waits for a far child, works for a while, and then drains the pipe without blocking, by one name for it or another.
# It gets all of the child's output. The control's child runs beside its parent.
plan='--tag 1=near --tag 2-3=far' machines 3
install /dev/stdin shot <<'END'
#!/usr/bin/python3
import os, select, subprocess, sys, threading, time
def drain(pipe, polls):
    os.set_blocking(pipe, False)
    size = 0
    try:
        while (not polls or select.select([pipe], [], [], 0)[0]) and (piece := os.read(pipe, 65536)): size += len(piece)
    except BlockingIOError: pass
    return size
sizes, zero = set(), os.open("/dev/zero", os.O_RDONLY)
for polls in False, True:
    for name in int, os.dup, lambda pipe: os.open(f"/dev/fd/{pipe}", os.O_RDONLY | os.O_NONBLOCK):
        child = subprocess.Popen(["need", "-t", sys.argv[1], "seq", "100000"], stdout=subprocess.PIPE)
        pipe, size = child.stdout.fileno(), 0
        while child.poll() is None:
            size += len(os.read(pipe, 8192))
            time.sleep(0.01)
        for _ in range(10000): os.pread(zero, 1, 0)
        sizes.add(size + drain(name(pipe), polls))
    threading.Thread(target=time.sleep, args=[100], daemon=True).start()
print(*sorted(sizes))
END
try shot 60 on 1 vp run ./shot "$(either far near)"
expect 0 588895
