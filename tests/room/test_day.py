"""A farm's day in the simulator. DAY names the program farm-day."""
import os
import re
import subprocess
import unittest


class Day(unittest.TestCase):
    @unittest.expectedFailure  # room-55
    def test_every_user_gets_licences(self):
        for seed in "123":
            day = subprocess.check_output([os.environ["DAY"], "--nodes", "40", "--licences", "1", "--seed", seed], text=True)
            self.assertGreater(float(re.search(r"licensed_least/median=(\S+)", day)[1]), 0.5, day)
