"""The real programs of farm_work.py. The first argument says which."""
import ctypes
import mmap
import os
import random
import select
import signal
import socket
import sys
import time

PR_SET_CHILD_SUBREAPER = 36
RECORD = len("1000000\n")


def line_of(writer, number):
    return f"line {writer} {number} {'x' * (number % 61)}."


def block_of(seed, number):
    return random.Random(f"{seed} {number}").randbytes(50000)


def talk(writer, count):
    for number in range(1, int(count) + 1):
        os.write(1, f"{line_of(writer, number)}\n".encode())
        if number % 2 == 0:
            time.sleep(0.004)  # Too short a lull to end the writing behind.


def pour(seed, blocks):
    for number in range(int(blocks)):
        sys.stdout.buffer.write(block_of(seed, number))
        time.sleep(0.02)


def say(text):
    os.write(1, f"{text}\n".encode())


def take(count):
    """Reads just so many numbers, which must be consecutive."""
    data, size = bytearray(), int(count) * RECORD
    while len(data) < size:
        data += os.read(0, min(size - len(data), 32768)) or sys.exit(4)
    first = int(data[:RECORD])
    if data != "".join(f"{number}\n" for number in range(first, first + int(count))).encode():
        sys.exit(3)
    say(f"took {first} {first + int(count) - 1}")
    time.sleep(0.3)


def adopt(*command):
    assert ctypes.CDLL(None).prctl(PR_SET_CHILD_SUBREAPER, 1, 0, 0, 0) == 0
    os.posix_spawnp("vsh", ["vsh", *command, str(os.getpid())], os.environ)
    try:
        while True:
            pid, status = os.wait()
            say(f"collected {pid} {os.waitstatus_to_exitcode(status)}")
    except ChildProcessError:
        pass


def orphan(reaper):
    while (parent := os.getppid()) not in (1, int(reaper)):
        time.sleep(0.05)
    say(f"{'abandoned' if parent == 1 else 'adopted'} {os.getpid()}")
    time.sleep(1)
    sys.exit(os.getpid() % 100)


def watch(pid, writer):
    while True:
        try:
            select.select([os.pidfd_open(int(pid))], [], [])
            break
        except ProcessLookupError:
            break
        except BlockingIOError:  # Its node cannot be reached just now.
            time.sleep(0.2)
    say(f"reaped {writer} 0 seen through a pidfd")


def loop(seconds):
    """Leaves each number in a socket pair, an eventfd and a memfd while it sleeps in epoll, and must find it there."""
    (sender, receiver), counter, poller = socket.socketpair(), os.eventfd(0), select.epoll()
    notes, end, number = os.memfd_create("notes"), time.monotonic() + float(seconds), 0
    poller.register(receiver, select.EPOLLIN)
    poller.register(counter, select.EPOLLIN)
    signal.signal(signal.SIGALRM, lambda *_: None)
    signal.setitimer(signal.ITIMER_REAL, 0.007, 0.007)
    while time.monotonic() < end:
        number += 1
        record = number.to_bytes(8, "big")
        was_quiet = not poller.poll(0.005)
        sender.send(record)
        os.eventfd_write(counter, number)
        os.write(notes, record)
        signal.pause()
        found = len(poller.poll()), receiver.recv(64), os.eventfd_read(counter), os.pread(notes, 64, 8 * number - 8)
        if not was_quiet or found != (2, record, number, record):
            sys.exit(3)
    signal.setitimer(signal.ITIMER_REAL, 0)


def leave(name):
    os.mkdir(f"/tmp/{name}")
    with open(f"/tmp/{name}/file", "w") as file:
        file.writelines(f"{number}\n" for number in range(1, 50001))


def tick(path, seconds, label):
    """Notes when and where it runs, in a file that vproc does not see. All the rig's machines have one clock."""
    file, end = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644), time.monotonic() + float(seconds)
    while time.monotonic() < end:
        host, moment = os.uname().nodename, time.monotonic()
        if host == os.uname().nodename:
            os.write(file, f"{moment:.4f} {host} {label}\n".encode())
        time.sleep(0.02)


def occupy(path):
    """Notes the wall clock, since a moved program's monotonic clock is its own."""
    file = os.open(path, os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)
    for _ in range(20):
        os.write(file, f"{time.time():.4f}\n".encode())
        time.sleep(0.02)


def perch(folder, node):
    """Its memory makes it slow to die."""
    ballast = mmap.mmap(-1, 64 << 20, mmap.MAP_PRIVATE | mmap.MAP_POPULATE)
    os.write(1, f"perched {os.getpid()} {node} {os.path.realpath('/proc/self/ns').split('/')[-2]}\n".encode())
    with ballast:
        tick(f"{folder}/{os.getpid()}", "inf", node)


def scribble(seconds):
    """Keeps changing and dropping pages, and fails if one does not hold what was last put there."""
    pages, rng, end = 24000, random.Random(1), time.monotonic() + float(seconds)
    memory, wanted = mmap.mmap(-1, pages * 4096, mmap.MAP_PRIVATE), [1] * pages
    for page in range(pages):
        memory[page * 4096] = 1
    while time.monotonic() < end:
        for page in rng.sample(range(pages), 50):
            if memory[page * 4096] != wanted[page]:
                sys.exit(3)
            wanted[page] = memory[page * 4096] = (wanted[page] + 1) % 256
        page = rng.randrange(pages)
        memory.madvise(mmap.MADV_DONTNEED, page * 4096, 4096)
        wanted[page] = 0
        time.sleep(0.005)
    sys.exit(0 if memory[::4096] == bytes(wanted) else 3)


if __name__ == "__main__":
    globals()[sys.argv[1]](*sys.argv[2:])
