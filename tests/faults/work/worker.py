"""The real programs of farm_work.py. The first argument says which."""
import mmap
import os
import random
import sys
import time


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
