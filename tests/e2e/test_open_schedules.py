"""Schedules of the simulator that show an open bug. A change to the messages gives a seed another schedule, which must then be found anew."""
import subprocess
import unittest
from pathlib import Path

from harness import VSH


class OpenSchedules(unittest.TestCase):
    @unittest.expectedFailure  # core-609
    def test_a_lost_orphan_goes_to_one_subreaper(self):
        run = subprocess.run([Path(VSH).with_name("vpsim"), "trace", "2000000000015981"], capture_output=True, text=True)
        self.assertNotIn("its child was given to a subreaper", run.stdout + run.stderr)
