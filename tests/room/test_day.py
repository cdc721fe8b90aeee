"""A farm's day in the simulator. DAY names the program farm-day."""
import os
import re
import subprocess
import unittest


class Day(unittest.TestCase):
    def setUp(self):
        command = [os.environ["DAY"], "--nodes", "40", "--licences", "1", "--seed"]
        days = [subprocess.check_output([*command, seed], text=True) for seed in "123"]
        self.least_shares = [float(re.search(r"all_day_least/median=(\S+)", day)[1]) for day in days]

    def test_every_user_gets_licences(self):
        self.assertGreater(min(self.least_shares), 0.5)
