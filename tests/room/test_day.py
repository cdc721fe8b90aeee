"""A farm's day in the simulator. DAY names the program farm-day."""
import os
import re
import subprocess
import unittest


class Day(unittest.TestCase):
    def setUp(self):
        command = [os.environ["DAY"], "--nodes", "40", "--licences", "1", "--seed"]
        days = [subprocess.check_output([*command, seed], text=True) for seed in "123"]
        # The day's last part is judged by itself too, for the users who have had no more than the median.
        figures = ["all_day_least/median", "owed_least/median"]
        self.least_shares = [float(re.search(rf"{figure}=(\S+)", day)[1]) for day in days for figure in figures]

    def test_every_user_gets_licences(self):
        self.assertGreater(min(self.least_shares), 0.5)
