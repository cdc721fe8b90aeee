"""Checks how `run` judges a case."""
import runpy
import unittest
from pathlib import Path

outcome = runpy.run_path(str(Path(__file__).with_name("run")))["outcome"]


class Outcome(unittest.TestCase):
    def test_a_failure_is_expected_only_of_an_open_bug(self):
        self.assertEqual(outcome("lost/log", "3 lines", "files-1")[0], "open")
        self.assertEqual(outcome("lost/log", "3 lines", None)[0], "FAIL")

    def test_an_open_bug_does_not_excuse_a_broken_set_up(self):
        self.assertEqual(outcome("lost/log", "set-up: no cluster", "files-1")[0], "FAIL")

    def test_an_open_bug_whose_case_passes_is_named(self):
        self.assertEqual(outcome("lost/log", "ok", "files-1"), ("ok", "ok lost/log, though files-1 is listed as open"))


if __name__ == "__main__":
    unittest.main()
