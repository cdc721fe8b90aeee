"""Checks how `run` judges a case."""
import os
import runpy
import subprocess
import tempfile
import unittest
from pathlib import Path

import tiers

outcome = runpy.run_path(str(Path(__file__).with_name("run")))["outcome"]


class Outcome(unittest.TestCase):
    def test_a_failure_is_expected_only_of_an_open_bug(self):
        self.assertEqual(outcome("lost/log", "3 lines", "files-1")[0], "open")
        self.assertEqual(outcome("lost/log", "3 lines", None)[0], "FAIL")

    def test_an_open_bug_does_not_excuse_a_broken_set_up(self):
        self.assertEqual(outcome("lost/log", "set-up: no cluster", "files-1")[0], "FAIL")

    def test_an_open_bug_whose_case_passes_is_named(self):
        self.assertEqual(outcome("lost/log", "ok", "files-1"), ("ok", "ok lost/log, though files-1 is listed as open"))


class Tiers(unittest.TestCase):
    def tier(self, text, group="wrong"):
        with tempfile.TemporaryDirectory() as folder:
            case = Path(folder, group, "case.sh")
            case.parent.mkdir()
            case.write_text(text)
            return tiers.tier_of(case)

    def test_a_case_that_only_asks_shares_its_cores(self):
        self.assertEqual(self.tier("# No daemon is killed.\ncluster 2\ntry job 5 vp run true\n"), "results")

    def test_a_fault_a_load_or_a_clock_keeps_its_limits(self):
        for text in ("trigger vp cluster kill 2", "unplug 4", "signal STOP view2", "began=$EPOCHREALTIME", "# Time limit: 120 s",
                     'kill -STOP "$(vp cluster status --json | jq .[0].pid)"', "signal KILL client", "mount -t tmpfs -o size=64k tmpfs small",
                     "vp run --grace 40 shot", "need --timeout 1 render"):
            self.assertEqual(self.tier(text), "faults", text)
        self.assertEqual(self.tier("true", group="neighbours"), "faults")

    def test_each_listed_name_is_a_case(self):
        self.assertEqual([name for name in tiers.TIMED | tiers.RATES if not any(tiers.HERE.glob(f"*/{name}.*"))], [])


@unittest.skipUnless(os.geteuid() == 0, "the sandbox needs root")
class Limits(unittest.TestCase):
    def verdict(self, text, by_progress):
        with tempfile.TemporaryDirectory(dir="/var/tmp") as folder, tempfile.TemporaryDirectory() as own:
            for name in ("vp", "vpd", "vsh", "nfs-like"):
                Path(own, name).symlink_to("/bin/true")
            Path(own, "case.sh").write_text(text)
            subprocess.run([tiers.HERE / "lib/sandbox", own, folder, "60", f"{own}/case.sh"], env=os.environ | {"BY_PROGRESS": by_progress})
            return Path(folder, "verdict").read_text().strip()

    def test_work_may_outlast_a_limit_only_by_progress(self):
        work = "try job 3 bash -c 'while ((SECONDS < 7)); do :; done'; expect 0 ''"
        self.assertEqual(self.verdict(work, "1"), "ok")
        self.assertIn("has not ended", self.verdict(work, ""))

    def test_a_hang_fails_whether_it_sleeps_or_spins(self):
        for hang in ("sleep 100", "bash -c 'while :; do :; done'"):
            self.assertIn("job has not ended", self.verdict(f"try job 1 {hang}; expect 0 ''", "1"))


if __name__ == "__main__":
    unittest.main()
