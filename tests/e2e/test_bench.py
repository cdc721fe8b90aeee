"""Every benchmark mode, at a size that shows only that it runs and that its answers are right."""
import json
import subprocess
import sys
from pathlib import Path

from harness import VP, ClusterTest

MAIN_JOB = Path(__file__).resolve().parents[2] / "bench/main_job.py"


class Modes(ClusterTest):
    nodes = 6

    def bench(self, mode, *more):
        done = subprocess.run([sys.executable, MAIN_JOB, "--vp", VP, "--mode", mode, "--workers", "200", "--groups", "10",
                               "--others", "0", "--trials", "1", "--seed", "1", *more],
                              env=self.cluster.environment(), capture_output=True, text=True)
        self.assertRan(done, 0)
        return json.loads(done.stdout.splitlines()[-1])

    def test_the_main_job(self):
        self.assertEqual(self.bench("main", "--others", "400", "--trials", "3")["stop_ms"]["n"], 3)

    def test_a_node_killed_at_ctrl_c(self):
        self.assertGreater(self.bench("fault")["reported_lost"], 0)

    def test_nodes_that_come_and_go(self):
        figures = self.bench("turnover", "--events", "orderly", "--seconds", "2")["windows"][0]
        self.assertEqual((figures["need_ms"]["late"], figures["need_ms"]["other_statuses"]), (0, []))

    def test_a_mass_failure(self):
        self.assertEqual(self.bench("mass-failure")["overdue"], 0)

    def test_the_other_modes(self):
        for mode in ("together", "shapes", "big-group", "small-signals", "flood", "churn", "throughput", "waiting", "moves"):
            with self.subTest(mode):
                self.assertEqual(self.bench(mode)["mode"], mode)
