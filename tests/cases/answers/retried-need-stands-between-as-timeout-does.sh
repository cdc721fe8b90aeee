# `need --retry` stays behind as its command's parent. A launcher and its frame see of it what they see of `timeout` on plain Linux,
# which is the control. That runs with --foreground, since it would otherwise make a process group, and a need makes none.
install /dev/stdin frame <<'END'
#!/usr/bin/python3
import ctypes, os, signal, sys
what = sys.argv[1]
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGHUP, signal.SIGCHLD, signal.SIGTERM])
if what == "tells-parent":
    os.kill(os.getppid(), signal.SIGHUP)
elif what == "leads-group":
    os.setpgid(0, 0)
elif what == "follows-parent":
    assert ctypes.CDLL(None).prctl(1, signal.SIGHUP) == 0  # PR_SET_PDEATHSIG
print(os.getpid(), flush=True)
if what == "stops":
    os.kill(os.getpid(), signal.SIGSTOP)
while (got := signal.sigwaitinfo([signal.SIGHUP, signal.SIGCHLD, signal.SIGTERM])).si_signo != signal.SIGTERM:
    print(signal.Signals(got.si_signo).name, "from", "parent" if got.si_pid == os.getppid() else "another", flush=True)
END
install /dev/stdin launcher <<'END'
#!/usr/bin/python3
import os, signal, subprocess, sys, time
signal.signal(signal.SIGHUP, lambda *_: print("the launcher was told"))
def start(what, *through):
    between = subprocess.Popen([*through, *sys.argv[1:], "./frame", what], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True)
    return between, int(between.stdout.readline())
def end(between, frame):
    os.kill(frame, signal.SIGCONT)
    os.kill(frame, signal.SIGTERM)
    rest = between.stdout.read().strip()
    between.wait()
    return rest or "nothing"

between, frame = start("tells-parent")
print("to-parent:", between.stdout.readline().strip(), "then", end(between, frame))

between, frame = start("leads-group")
try:
    os.killpg(between.pid, 0)
except ProcessLookupError:
    print("group: not found")
end(between, frame)

between, frame = start("stops")
while open(f"/proc/{frame}/stat").read().split()[2] not in "Tt":
    time.sleep(0.05)
time.sleep(1)
print("stop:", "heard" if os.waitpid(between.pid, os.WUNTRACED | os.WNOHANG)[0] else "not heard")
end(between, frame)

between, frame = start("follows-parent", "dash", "-c", '"$@"; :', "-")
between.kill()
between.wait()
time.sleep(1)
print("parent-death:", end(between, frame))

between, frame = start("listens")
between.send_signal(signal.SIGCHLD)
between.send_signal(signal.SIGHUP)
print("passed-on:", between.stdout.readline().strip(), "then", end(between, frame))
END
trigger cluster 1
try launcher 40 $(either 'vp run ./launcher need --retry 1' './launcher timeout --foreground 60')
expect 0 'to-parent: SIGHUP from parent then nothing group: not found stop: not heard parent-death: nothing passed-on: SIGHUP from parent then nothing'
