"""What campaigns found wrong with real programs, which the simulator cannot run."""
import collections
import resource
import signal
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
from harness import ClusterTest

from client import WITNESS


class RealPrograms(ClusterTest):
    def test_they_start_on_a_daemon_that_can_write_no_file(self):
        self.cluster.admin("restart", 2)
        daemon = next(row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] == 2)
        resource.prlimit(daemon, resource.RLIMIT_FSIZE, (0, resource.RLIM_INFINITY))
        self.assertRan(self.cluster.vp("run", "--place", "here", "/bin/echo", "fine", node=2), 0, "fine\n")

    def test_signals_that_wait_long_behind_a_write_keep_their_order(self):
        members, order = 60, ["URG", "PROF", "USR1", "USR2", "ALRM"]
        client = self.job(f"trap '' {' '.join(order)} INT; for i in $(seq {members}); do {WITNESS} member 0 & done; wait",
                          "--grace", 1000)
        for _ in range(members):
            client.expect(" born ")
        for _ in range(3):
            client.signal(signal.SIGSTOP)
            time.sleep(0.5)  # By now each is in a write that the client has not answered.
            for name in order:
                self.cluster.must("kill", "-s", name, "--job", client.job)
            time.sleep(1.2)
            client.signal(signal.SIGCONT)
            time.sleep(0.3)
        client.signal(signal.SIGINT)
        received = collections.defaultdict(list)
        for words in map(str.split, client.rest().splitlines()):
            if words[2:3] == ["got"]:
                received[words[0]].append(words[3])
        self.assertEqual(list(received.values()), [3 * order + ["INT"]] * members)
