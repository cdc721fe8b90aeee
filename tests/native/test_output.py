"""Every byte that threaded programs write to a pipe or terminal is checked, while they are moved, stopped and killed."""
import collections
import contextlib
import os
import pty
import random
import re
import struct
import subprocess
import threading
import time
import tty

from program_test import PYTHON, VP, ProgramTest, eventually
from rig import RigTest

NAMES = "a", "b", "c"
THREADS = 3
# How the job's output goes on, whether the client has a terminal, and the longest line.
ROUTES = {
    "to the client": ("", False, 4096),
    "through another node": ("| (migrate 1; exec cat)", False, 4096),
    "to the terminal": ("", True, 200),
    "to a flooded terminal": ("", True, 4096),
}


class Output(ProgramTest):
    nodes = 4

    def returned(self):
        """For each thread, how many of its writes are known to have returned."""
        counts = {}
        for name in NAMES:
            words = (self.cluster.files / name).read_bytes().ljust(8 * THREADS, b"\0")
            counts |= {f"{name}.{thread}": count for thread, count in enumerate(struct.unpack(f"{THREADS}Q", words))}
        return counts

    def await_progress(self):
        before = self.returned()
        eventually(lambda: all(count > before[thread] for thread, count in self.returned().items()), "every thread to write")

    def arrived(self, output):
        """The same for lines that have arrived. Each must be whole, and its thread's next."""
        counts = collections.Counter()
        *lines, rest = output.split("\n")
        self.assertEqual(rest, "")
        for line in lines:
            thread, _, size, *_ = line.split() + ["0"] * 3
            counts[thread] += 1
            letter = chr(ord("a") + counts[thread] % 26)
            self.assertEqual(line, f"{thread} {counts[thread]} {size} ".ljust(int(size) - 1, letter))
        return counts

    @contextlib.contextmanager
    def writers(self, route):
        """Gives their PIDs, and a Counter that has what arrived once the job has ended."""
        onward, on_terminal, longest = ROUTES[route]
        for name in NAMES:
            self.write(name, "")
        starts = "".join(f"(migrate 4; exec {self.program('scribes')} {name} {longest} 2>&3) & " for name in NAMES)
        script = f"exec 3>&2 2>/dev/null; {{ {starts} wait; }} {'3>&1' if onward else ''} {onward}; echo end"
        ours, theirs = pty.openpty() if on_terminal else os.pipe()
        self.addCleanup(os.close, ours)
        if on_terminal:
            tty.setraw(theirs)
        client = subprocess.Popen([VP, "run", "--place", "here", "-c", script], cwd=self.cluster.files, start_new_session=True,
                                  env=self.cluster.environment(1), stdin=subprocess.DEVNULL, stdout=theirs, stderr=theirs)
        os.close(theirs)
        self.addCleanup(client.wait)
        self.addCleanup(client.kill)
        pieces, arrived = [], collections.Counter()

        def read():
            with contextlib.suppress(OSError):  # So a terminal tells of its end.
                pieces.extend(iter(lambda: os.read(ours, 1 << 20), b""))

        reader = threading.Thread(target=read, daemon=True)
        reader.start()
        self.await_progress()
        yield [row["pid"] for row in self.cluster.ask("ps") if row["command"].split()[0].endswith("scribes")], arrived
        client.wait(60)
        reader.join(60)
        output, end, after = b"".join(pieces).decode().partition("end\n")
        self.assertTrue(end, output[-200:])
        self.assertNotRegex(after, r"[abc]\.\d ")
        arrived.update(self.arrived(output))

    def test_nothing_is_lost_through_moves_stops_drains_and_kills(self):
        chance = random.Random(3)
        for route in ROUTES:
            with self.subTest(route):
                with self.writers(route) as (pids, arrived):
                    for turn in range(12):
                        self.cluster.vp("migrate", "-", input="".join(f"{pid} {chance.randint(1, 4)}\n" for pid in pids))
                        if turn % 4 == 0:
                            self.cluster.must("kill", "-s", "STOP", *pids)
                            self.cluster.must("kill", "-s", "CONT", *pids)
                        self.await_progress()
                    self.cluster.must("migrate", pids[0], 3)
                    self.cluster.must("drain", 3)
                    self.cluster.must("undrain", 3)
                    self.await_progress()
                    if "flooded" in route:  # As on Linux, SIGKILL can end such a write halfway.
                        self.cluster.must("kill", "-s", "STOP", *pids)
                        self.cluster.must("migrate", "-", input="".join(f"{pid} 3\n" for pid in pids))
                    self.cluster.must("kill", "-s", "KILL", *pids)
                for thread, count in self.returned().items():
                    self.assertIn(arrived[thread], (count, count + 1), thread)

    def test_a_crash_leaves_whole_lines_and_all_that_came_before_a_move(self):
        for route in ROUTES:
            with self.subTest(route):
                with self.writers(route) as (pids, arrived):
                    safe = self.returned()
                    for pid in pids:
                        self.cluster.must("migrate", pid, 3)
                    self.await_progress()
                    self.cluster.admin("kill", 3)
                self.cluster.admin("restart", 3)
                self.cluster.await_all_up()
                for thread, count in self.returned().items():
                    self.assertTrue(safe[thread] <= arrived[thread] <= count + 1, (thread, safe, arrived, count))


# The second half of its long line is on a page that has yet to be read from the file server.
SLOW_LINE = """
import mmap, os, threading, time
def chatter():
    while True:
        os.write(1, b"other\\n")
        time.sleep(0.01)
with open("line", "rb") as file:
    pages = mmap.mmap(file.fileno(), 0, mmap.MAP_PRIVATE, mmap.PROT_READ)
pages.madvise(mmap.MADV_RANDOM)
rest = memoryview(pages)[2048:6144]
os.write(1, b"ready %d\\n" % rest[0])
threading.Thread(target=chatter, daemon=True).start()
time.sleep(0.3)
while rest:
    rest = rest[os.write(1, rest):]
"""


class SlowPage(RigTest):
    machines, rig_options = 1, {"nfs": True}

    def test_a_write_that_the_kernel_keeps_for_a_moment_reaches_the_terminal_whole(self):
        self.write("line", "x" * 6143 + "\n")
        terminal = self.terminal(VP, "run", PYTHON, "-c", SLOW_LINE)
        terminal.expect("ready.*\n")
        began = time.monotonic()
        self.rig.stall()
        time.sleep(0.6)
        self.rig.unstall()
        if time.monotonic() - began > 0.9:
            self.skipTest("the stall was too long: such a write is awaited only for a second")
        self.assertEqual([len(part) for part in re.findall("x+", terminal.rest())], [4095])
