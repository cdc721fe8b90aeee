# A reader fills its machine's caches and keeps files open. A writer on another machine changes them, leaves one unclosed, and tells the reader
# in one way or another. The reader must see it all. Until then they take turns by listing a folder, which tells vproc nothing.
on_nfs 'ok ok ok ok ok ok ok ok ok ok ok ok ok ok ok ok ok ok' <<'EOF'
#!/usr/bin/python3 -S
import fcntl
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

FLOOD = 8 << 20  # Enough for a pipe to be read and written with no trap.


def turn(name):
    while not (found := [entry for entry in os.listdir(turns) if entry.startswith(name)]):
        time.sleep(0.02)
    return found[0]


def lock(file, how):
    (fcntl.lockf if edge.startswith("lockf") else fcntl.flock)(file, how)


def write():
    held = open(turns / "lock", "r+")
    if "lock" in edge:
        lock(held, fcntl.LOCK_EX)
    (turns / "locked").mkdir()
    reader = int(turn("ready").partition("-")[2])
    for _ in range(FLOOD >> 16 if edge == "flood" else 0):
        os.write(1, bytes(1 << 16))
    (folder / "made/file").write_text("new")
    (folder / "deep/out").rename(folder / "deep/kept")
    (folder / "deep/out").mkdir()
    (folder / "deep/out/file").write_text("new")
    for name, text in ("grown", "oldnew"), ("rewritten", "new"):
        with open(folder / name, "r+") as file:
            file.write(text)
    os.write(os.open(folder / "unclosed", os.O_WRONLY), b"new")
    if edge in ("pipe", "flood"):
        os.write(1, b"!")
    elif edge == "end":
        os.close(1)
    elif edge in ("handler", "sigwait"):
        os.kill(reader, signal.SIGUSR1)
    elif edge == "continue":
        while "done" not in os.listdir(turns):
            os.kill(reader, signal.SIGCONT)
            time.sleep(0.1)
    elif edge.endswith("close"):
        held.close()
    else:
        lock(held, fcntl.LOCK_UN)
    turn("done")
    (turns / "over").mkdir()


def read():
    grown, rewritten = os.open(folder / "grown", os.O_RDONLY), os.open(folder / "rewritten", os.O_RDWR)
    held, signals = open(turns / "lock", "r+"), []
    signal.signal(signal.SIGUSR1, lambda *_: signals.append(1))
    signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1] if edge == "sigwait" else [])

    def stale():
        fresh = {"grown": os.pread(grown, 9, 0) == b"oldnew", "rewritten": os.pread(rewritten, 9, 0) == b"new",
                 "made": (folder / "made/file").exists(), "linked": (folder / "link/file").read_text() == "new",
                 "unclosed": (folder / "unclosed").stat().st_size == 3}
        return [name for name, is_fresh in fresh.items() if not is_fresh]

    turn("locked")
    assert len(stale()) == 5
    (turns / f"ready-{os.getpid()}").mkdir()
    if edge in ("pipe", "flood", "end"):
        while os.read(0, 1 << 16).endswith(b"\0"):
            pass
    elif edge == "handler":
        while not signals:
            time.sleep(0.02)
    elif edge == "sigwait":
        signal.sigwait([signal.SIGUSR1])
    elif edge == "continue":
        os.kill(os.getpid(), signal.SIGSTOP)
    else:
        lock(held, fcntl.LOCK_EX)
    missed = stale()
    print(f"{folder}:{','.join(missed)}" if missed else "ok", flush=True)
    (turns / "done").mkdir()
    turn("over")


def prepare():
    for name in turns, folder / "made", folder / "deep/out":
        name.mkdir(parents=True)
    for name in "grown", "rewritten", "deep/out/file":
        (folder / name).write_text("old")
    (folder / "link").symlink_to("deep/out")
    (folder / "unclosed").write_text("")
    (turns / "lock").write_text("")


FAR_APART = "need -t second $writer | need -t third $reader"
WAYS = [*((edge, FAR_APART) for edge in ("pipe", "end", "flood", "handler", "sigwait", "continue", "flock", "flock-close", "lockf", "lockf-close")),
        *((edge, line) for edge in ("pipe", "end") for line in ("need -t second sh -c \"$writer | exec cat & exec >&-; wait\" | need -t third $reader",
                                                               "need -t second $writer | need -t third sh -c \"cat | $reader\""))]
if sys.argv[1:]:
    edge, folder, turns = sys.argv[2], Path(sys.argv[3]), Path(sys.argv[3] + ".turns")
    sys.exit(write() if sys.argv[1] == "write" else read())
for number, (edge, line) in enumerate(WAYS):
    folder, turns = Path(f"{edge}{number}"), Path(f"{edge}{number}.turns")
    prepare()
    subprocess.run(line, shell=True, env=os.environ | {"writer": f"./script write {edge} {folder}", "reader": f"./script read {edge} {folder}"})
# The script itself has the real end of the pipe.
for edge in "pipe", "end":
    for own, other, fd in (read, "write", 0), (write, "read", 1):
        folder, turns = Path(f"{edge}-{other}"), Path(f"{edge}-{other}.turns")
        prepare()
        ends, kept = os.pipe(), os.dup(fd)
        child = subprocess.Popen(["need", "-t", "second", "./script", other, edge, folder], **{"stdin" if fd else "stdout": ends[1 - fd]})
        os.dup2(ends[fd], fd)
        os.close(ends[0])
        os.close(ends[1])
        own()
        child.wait()
        os.dup2(kept, fd)
EOF

# A child that stops itself tells its parent.
on_nfs new <<'EOF'
#!/usr/bin/python3 -S
import os, subprocess
child = subprocess.Popen(["need", "-t", "second", "python3", "-Sc",
                          "import os, signal; os.write(os.open('state', os.O_WRONLY | os.O_CREAT), b'new'); os.kill(os.getpid(), signal.SIGSTOP)"])
os.waitpid(child.pid, os.WUNTRACED)
print(open("state").read())
child.kill()
EOF

# So does the close of a lock that `flock FD` has taken for its parent.
on_nfs new <<'EOF'
#!/usr/bin/python3 -S
import os, subprocess
lock = os.open("lock", os.O_RDWR | os.O_CREAT)
subprocess.run(["flock", str(lock)], pass_fds=[lock])
child = subprocess.Popen(["need", "-t", "second", "sh", "-c", "echo >&2; flock lock cat state"], stderr=subprocess.PIPE)
child.stderr.readline()
os.write(os.open("state", os.O_WRONLY | os.O_CREAT), b"new")
os.close(lock)
child.wait()
EOF
