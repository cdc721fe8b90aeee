"""Faults aimed at the coordinators and at etcd. A bystander's job must outlive every one of them."""
import time

from faults import PROMISED
from harness import RETRYABLE, Cluster, ClusterTest, eventually


class MembershipTest(ClusterTest):
    @classmethod
    def setUpClass(cls):
        """Each test has a cluster of its own."""

    def setUp(self):
        self.cluster = Cluster(8)
        self.addCleanup(self.cluster.down)
        rows = self.cluster.ask("nodes")
        self.coordinators = [row["node"] for row in rows if row["role"] == "coordinator"]
        self.home, *self.workers = [row["node"] for row in rows if row["role"] != "coordinator"]
        self.bystander = self.start("run", "--place", "here", "-c", "while read -r word; do echo $word; done",
                                    node=self.home)
        self.assertBystanderRuns()

    def assertBystanderRuns(self):
        self.bystander.send("alive\n")
        self.assertEqual(self.bystander.line(), "alive")

    def nodes_down(self):
        done = self.cluster.vp("nodes", node=self.home)
        self.assertIn(done.returncode, (0, RETRYABLE), done.stderr)
        return {int(line.split()[0]) for line in done.stdout.splitlines() if " down " in line}

    def await_verdicts(self, nodes, patience=PROMISED):
        eventually(lambda: self.nodes_down() == set(nodes), f"verdicts on exactly {nodes}", patience)

    def detach(self, script, node):
        return int(self.cluster.must("run", "--detach", "--place", "here", "-c", script, node=node))

    def test_a_node_a_coordinator_and_each_etcd_member_in_turn_die_together(self):
        for member in ("etcd1", "etcd2", "etcd3"):  # One of them is the leader when its turn comes.
            rows = [row for row in self.cluster.ask("nodes") if row["node"] != self.home]
            victims = [next(row["node"] for row in rows if row["role"] == role) for role in ("coordinator", "worker")]
            job = self.detach("sleep 1000", victims[1])
            self.cluster.admin("kill", member, *victims)
            self.await_verdicts(victims)
            self.assertRan(self.cluster.vp("wait", job, node=self.home), 137)
            self.cluster.admin("restart", member, *victims)
            self.assertBystanderRuns()

    def test_the_last_coordinator_replaces_two_that_are_cut_off_and_they_come_back(self):
        lost = self.coordinators[:2]
        finished = self.detach("exit 7", self.home)
        self.cluster.admin("partition", *lost)
        self.await_verdicts(lost, patience=2 * PROMISED)
        self.assertRan(self.cluster.vp("wait", finished, node=self.home), 7)
        self.cluster.admin("heal")
        self.cluster.await_all_up()
        self.assertBystanderRuns()

    def test_an_outage_of_etcd_only_delays_a_verdict(self):
        self.cluster.admin("pause", "etcd1", "etcd2")
        self.cluster.admin("kill", self.workers[0])
        time.sleep(PROMISED)
        self.assertBystanderRuns()
        self.assertEqual(self.nodes_down(), set())
        self.cluster.admin("resume", "etcd1", "etcd2")
        self.await_verdicts(self.workers[:1])
        self.assertBystanderRuns()

    def test_a_stall_of_all_the_coordinators_kills_nobody(self):
        jobs = [self.detach("sleep 1000", node) for node in self.coordinators]
        self.cluster.admin("pause", *self.coordinators)
        time.sleep(PROMISED)
        self.cluster.admin("resume", *self.coordinators)
        self.assertBystanderRuns()
        self.cluster.await_all_up()
        self.assertEqual([self.cluster.job(job)["state"] for job in jobs], ["running"] * len(jobs))
