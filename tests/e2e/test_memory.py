"""What the job records cost the daemons that keep them and list them."""
import re
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import ClusterTest, is_sanitized

JOBS = 1000  # As many as are kept.
COMMAND = ": " + "x" * 400


@unittest.skipIf(is_sanitized(), "the sanitizer keeps freed memory")
class MemoryTest(ClusterTest):
    nodes = 5

    def kib(self):
        return {row["node"]: int(re.search(r"RssAnon:\s*(\d+)", Path(f"/proc/{row['pid']}/status").read_text())[1])
                for row in self.cluster.ask("cluster", "status") if row["node"]}

    def run_jobs(self, count):
        with ThreadPoolExecutor(4) as pool:
            list(pool.map(lambda i: self.cluster.must("run", "-c", COMMAND, node=1 + i % self.nodes), range(count)))

    def test_loading_and_listing_every_record_leaves_no_copies_in_the_heap(self):
        self.run_jobs(20)
        before = self.kib()
        self.run_jobs(JOBS - 20)
        for _ in range(3):  # The coordinators load the records in each view.
            self.cluster.admin("restart", 4)
        for node in before:
            jobs = self.cluster.ask("jobs", node=node)
            self.assertEqual((len(jobs), len({job["job"] for job in jobs})), (JOBS, JOBS))
            self.assertEqual(jobs, sorted(jobs, key=lambda job: job["started"]))
        growth = {node: kib - before[node] for node, kib in self.kib().items()}
        self.assertLess(max(growth.values()), 2048, growth)
