"""The campaigns' clock jump is what it claims to be, and they see a crash that the cluster survives."""
import os
import resource
import signal
import subprocess
import sys
import tempfile
import time
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
from harness import ClusterTest, eventually

import history
from census import descendants
from client import FALSE_CLOCK

# Prints both clocks, once a timer that was set for a moment on the monotonic one has rung.
READ_CLOCKS = """
import ctypes, os, time
libc = ctypes.CDLL(None)
timer = libc.timerfd_create(time.CLOCK_MONOTONIC, 0)
assert libc.timerfd_settime(timer, 1, (ctypes.c_long * 4)(0, 0, int(time.monotonic()) + 1, 0), None) == 0
os.read(timer, 8)
print(time.time(), time.monotonic())
"""


class FalseClock(unittest.TestCase):
    def test_it_moves_the_wall_clock_and_no_other_clock_or_timer(self):
        folder = Path(self.enterContext(tempfile.TemporaryDirectory()))
        for lead in (7200, -7200):
            (folder / str(lead)).symlink_to(str(lead))
            environment = {"LD_PRELOAD": str(FALSE_CLOCK), "FALSE_CLOCK": str(folder / str(lead))}
            start = time.monotonic()
            output = subprocess.check_output([sys.executable, "-c", READ_CLOCKS], env=environment, timeout=600)
            wall, steady = map(float, output.split())
            self.assertTrue(start < steady < time.monotonic())
            self.assertAlmostEqual(wall, time.time() + lead, delta=600)


class Crashes(ClusterTest):
    def daemon(self, node):
        return next(row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] == node)

    def crashes(self, node, hostile_jobs=()):
        path, = (self.cluster.folder / "private/logs").glob(f"node-{node}*")
        return history.crashes_in(history.read_log(path), hostile_jobs)

    def test_a_daemon_that_dies_of_a_fault_says_so(self):
        daemon = self.daemon(4)
        if "__asan_init" in Path(f"/proc/{daemon}/exe").read_bytes().decode("latin-1"):
            self.skipTest("the sanitizer would make a report")
        self.assertEqual(self.crashes(4), [])
        resource.prlimit(daemon, resource.RLIMIT_CORE, (0, 0))
        os.kill(daemon, signal.SIGSEGV)
        eventually(lambda: not self.daemon(4), "the daemon's end")
        self.assertEqual(self.crashes(4), ["vpd: crashed with SIGSEGV"])
        path, = (self.cluster.folder / "private/logs").glob("node-4*")
        self.assertIn("__libc_start_main", path.read_text().partition("vpd: crashed")[2], "the backtrace")

    def test_the_death_of_an_agent_is_seen_unless_its_job_is_hostile(self):
        client = self.job("/bin/sh -c 'echo started; exec sleep 1000'", "--place", "here", node=2)
        client.expect("started")
        self.assertEqual(self.crashes(2), [])
        os.kill(next(pid for pid, name in descendants(self.daemon(2)) if name == "vpd-agent"), signal.SIGKILL)
        eventually(lambda: self.crashes(2), "word of the agent's death")
        self.assertEqual(self.crashes(2, [client.job]), [])
