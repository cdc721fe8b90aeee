# A write with O_NONBLOCK, or amid signals, succeeds at once if the job's stdout is an empty pipe. Control: plain Linux.
cluster 2
cat >shot.py <<'END'
import ctypes, os, signal, sys, time
way, fd = sys.argv[1], 1
if way == "shared": os.set_blocking(fd, False)
if way == "opened": fd = os.open("/dev/stdout", os.O_WRONLY | os.O_NONBLOCK)
if way == "own": fd = os.open("/dev/stdout", os.O_WRONLY); os.set_blocking(fd, False)
if way == "signals": signal.signal(signal.SIGALRM, lambda *_: None); signal.setitimer(signal.ITIMER_REAL, 0.001, 0.001)
for _ in range(20):
    assert ctypes.CDLL(None).write(fd, b"x", 1) == 1
    time.sleep(0.015)
signal.setitimer(signal.ITIMER_REAL, 0)
END
for way in shared opened own signals; do
	try job 20 bash -o pipefail -c "$(either 'vp run' '') python3 shot.py $way | wc -c"
	expect 0 20
done
