"""A campaign that runs short of memory is stopped, with its own processes and no others."""
import signal
import subprocess
import tempfile
import time
import unittest
from pathlib import Path

from memory_watch import MemoryWatch


class Watch(unittest.TestCase):
    def test_a_shortage_kills_the_cluster_and_interrupts_the_campaign(self):
        signal.signal(signal.SIGINT, signal.default_int_handler)
        with tempfile.TemporaryDirectory() as cluster:
            daemon, bystander = subprocess.Popen(["sleep", "60"], cwd=cluster), subprocess.Popen(["sleep", "60"])
            self.addCleanup(bystander.wait)
            self.addCleanup(bystander.kill)
            figures = iter([1000, 500, 100])
            with self.assertRaises(KeyboardInterrupt):
                watch = MemoryWatch(Path(cluster), lambda: next(figures))
                time.sleep(60)
            self.assertEqual((watch.ran_short, watch.most_used(), daemon.wait(), bystander.poll()), (True, 900, -signal.SIGKILL, None))
