# The holder of a lock removes the lock's file as it leaves. So each taker checks that the file which it has locked still
# has a name, and otherwise begins again. Frames on three machines that count under such a lock lose no count.
plan='--cores 2' machines 3
install /dev/stdin shot <<'END'
#!/usr/bin/python3
import fcntl, os, pathlib, subprocess, sys, time
count = pathlib.Path("count")
def take():
    while True:
        lock = open("lock", "a")
        fcntl.flock(lock, fcntl.LOCK_EX)
        if os.fstat(lock.fileno()).st_nlink > 0:
            return lock
        lock.close()
if sys.argv[1:]:
    for _ in range(10):
        with take():
            before = int(count.read_text() or 0)
            time.sleep(0.05)
            count.write_text(str(before + 1))
            pathlib.Path("lock").unlink(missing_ok=True)
else:
    count.write_text("0")
    frames = [subprocess.Popen(["need", "-c", "2", __file__, "frame"]) for _ in range(3)]
    assert not any([frame.wait() for frame in frames])
    print(count.read_text())
END
try shot 40 on 1 env $(either 'vp run' "PATH=/mnt/lib/plain:$PATH") ./shot
expect_or_failure 30
