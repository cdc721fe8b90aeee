"""Schedules of the simulator that show an open bug. A change to the messages gives a seed another schedule, which must then be found anew."""
import subprocess
import unittest
from pathlib import Path

from harness import VSH


class OpenSchedules(unittest.TestCase):
    def setUp(self):
        """What goes wrong here is no expected failure."""
        command = [Path(VSH).with_name("vpsim"), "trace", "2000000000015981"]
        self.verdict = subprocess.run(command, stdout=subprocess.PIPE, stderr=subprocess.STDOUT, text=True).stdout.splitlines()[-1]
        self.assertRegex(self.verdict, "every promise held|its child was given to a subreaper")

    @unittest.expectedFailure  # core-609
    def test_a_lost_orphan_goes_to_one_subreaper(self):
        self.assertEqual(self.verdict, "every promise held")
