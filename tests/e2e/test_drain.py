"""vp drain, vp undrain and vp balance."""
import collections
import signal
import sys
import unittest

from harness import Cluster, ClusterTest, eventually, needs_root, sleepers


class FarmTest(ClusterTest):
    def nodes_of(self, job):
        return collections.Counter(row["node"] for row in self.cluster.ask("ps", "--job", job.job))

    def sleepers(self, count, *options, **how):
        job = self.job(sleepers(count), *options, **how)
        job.expect("ready")
        return job


class Drain(FarmTest):
    nodes = 5

    def drain_and_crash(self, node):
        self.cluster.must("drain", node)
        self.assertEqual(self.cluster.ask("nodes")[node - 1]["state"], "draining")
        self.cluster.admin("kill", node)
        self.addCleanup(self.cluster.await_all_up)
        self.addCleanup(self.cluster.vp, "undrain", node)
        self.addCleanup(self.cluster.admin, "restart", node)

    def test_a_job_outlives_the_drained_node_that_had_its_processes_pipe_file_and_client(self):
        job = self.job("""exec 3>log
            i=0; while [ $i -lt 50 ]; do (sleep 1000; exit 7) & pids="$pids $!" i=$((i + 1)); done
            { while read -r line; do echo "$line"; done; } | while read -r line; do echo "$line" >&3; echo "got $line"; done
            kill -s TERM $pids
            for pid in $pids; do wait $pid; echo $?; done; kill -s TERM 0""", "--place", "here", node=4)
        job.send("one\n")
        job.expect("got one\n")
        self.drain_and_crash(4)
        job.send("two\n")
        job.process.stdin.close()
        self.assertEqual(job.finish(), (143, "got two\n" + "143\n" * 50))
        self.assertEqual((self.cluster.files / "log").read_text(), "one\ntwo\n")

    def test_a_job_that_forks_throughout_a_drain_loses_no_child(self):
        job = self.job("""trap 'stop=1' USR1; echo ready
            while [ -z "$stop" ]; do
                pids=; for i in 1 2 3 4 5 6 7 8; do exit 3 & pids="$pids $!"; done
                for pid in $pids; do wait $pid; s=$?; [ $s = 3 ] || [ -n "$stop" ] || echo "wrong: $s"; done
            done; echo stopped""", node=1)
        job.expect("ready\n")
        self.drain_and_crash(5)
        eventually(lambda: self.cluster.ask("nodes")[4]["state"] == "down", "the verdict")
        self.cluster.must("kill", "-s", "USR1", job.job)
        self.assertEqual(job.finish(), (0, "stopped\n"))

    def test_a_coordinator_hands_over_its_duty(self):
        def coordinators():
            return {row["node"] for row in self.cluster.ask("nodes") if row["role"] == "coordinator"}
        job, before = self.sleepers(20), coordinators()
        self.drain_and_crash(min(before))
        self.assertEqual(len(coordinators() - {min(before)}), len(before))
        self.assertEqual(sum(self.nodes_of(job).values()), 21)

    def test_a_drained_node_takes_no_work_until_it_is_undrained(self):
        self.cluster.must("drain", 3)
        self.addCleanup(self.cluster.must, "undrain", 3)
        job = self.sleepers(200, "--place", "random", node=3)
        self.assertNotIn(3, self.nodes_of(job))
        self.assertRan(self.cluster.vp("migrate", job.job, 3), 1, stderr="drain")
        self.cluster.must("undrain", 3)
        self.cluster.must("migrate", job.job, 3)
        self.assertIn(3, self.nodes_of(self.sleepers(20, node=1)))

    def test_a_real_program_moves_but_one_with_a_socket_is_named(self):
        program = "import socket, sys; {}; print('ready', flush=True); print(sys.stdin.readline(), end='')"
        free, bound = (self.job(f'exec {sys.executable} -c "{program.format(hold)}"', "--place", "here", node=2)
                       for hold in ("pass", "s = socket.create_server(('127.0.0.1', 0))"))
        for job in (free, bound):
            job.expect("ready\n")
        self.assertRan(self.cluster.vp("drain", 2), 1, stderr=f"keeps process {bound.job}: .*socket")
        self.assertNotIn(2, self.nodes_of(free))
        bound.send("one\n")
        self.assertEqual(bound.finish(), (0, "one\n"))
        self.drain_and_crash(2)
        free.send("two\n")
        self.assertEqual(free.finish(), (0, "two\n"))

    def test_an_unknown_node_is_a_final_no(self):
        self.assertRan(self.cluster.vp("drain", 99), 1, stderr="not up")
        self.assertRan(self.cluster.vp("drain", "x"), 2)

    @needs_root
    def test_other_users_may_look_but_not_change_the_farm(self):
        self.assertRan(self.cluster.vp("drain", 2, user=60001), 1, stderr="only root")
        self.assertRan(self.cluster.vp("balance", "off", user=60001), 1, stderr="only root")
        self.assertEqual(self.cluster.ask("balance", user=60001)[0]["balancer"], "on")


class Rejoining(ClusterTest):
    nodes = 6

    def test_a_fork_on_a_node_that_is_still_taking_back_its_pids_waits(self):
        fresh, silent, home = [row["node"] for row in self.cluster.ask("nodes") if row["role"] == "worker"]
        real = f"exec {sys.executable} -c 'import os; print(\"ready\", flush=True); input(); os.fork() and os.wait(); print(\"forked\")'"
        jobs = [self.job(script, node=home) for script in ("echo ready; read -r _; (echo forked); echo forked", real)]
        for job in jobs:
            job.expect("ready\n")
        self.cluster.admin("pause", silent)  # No view can settle until its verdict.
        self.cluster.admin("restart", "--no-wait", fresh)
        for job in jobs:
            eventually(lambda: self.cluster.vp("migrate", job.job, fresh, node=home).returncode == 0, "the move")
            job.send("\n")
        for job in jobs:
            self.assertEqual(job.finish(), (0, "forked\nforked\n"))


class LastNode(FarmTest):
    nodes = 1

    def test_drain_names_what_cannot_leave(self):
        job = self.sleepers(2)
        self.assertRan(self.cluster.vp("drain", 1), 1, stderr="(?s)3 processes.*coordinator.*not safe to stop")
        job.signal(signal.SIGINT)
        self.assertEqual(job.status(), 130)


class Balancer(FarmTest):
    nodes = 6

    def pile_on(self, node, job):
        self.cluster.must("balance", "off")
        self.cluster.must("migrate", "-", input="".join(f"{row['pid']} {node}\n" for row in self.cluster.ask("ps", "--job", job.job)))
        self.assertEqual(set(self.nodes_of(job)), {node})
        self.cluster.must("balance", "on")

    def test_it_evens_out_a_lopsided_farm_but_leaves_a_job_placed_here(self):
        pinned, job = self.sleepers(60, "--place", "here", node=2), self.sleepers(300)
        self.pile_on(2, job)
        eventually(lambda: max((self.nodes_of(job) + self.nodes_of(pinned)).values()) <= 70, "an even farm")
        self.assertEqual(self.nodes_of(pinned), {2: 61})

    def test_busy_workers_start_apart_and_are_parted_again(self):
        job = self.job("for i in 1 2 3; do while :; do :; done & done; echo ready; wait")
        job.expect("ready")

        def nodes_in_use():
            return len({row["node"] for row in self.cluster.ask("ps", "--job", job.job) if row["pid"] != job.job})
        self.assertEqual(nodes_in_use(), 3)
        self.pile_on(4, job)
        eventually(lambda: nodes_in_use() == 3, "a node for each worker")


class Settings(unittest.TestCase):
    def test_they_hold_on_every_node_and_outlast_them_all(self):
        cluster = Cluster(3)
        self.addCleanup(cluster.down)
        self.assertEqual(cluster.ask("balance"), [{"balancer": "on", "rate": 6000}])
        cluster.must("balance", "off", "--rate", 100, node=1)
        wanted = [{"balancer": "off", "rate": 100}]
        self.assertEqual(cluster.ask("balance", node=3), wanted)
        cluster.admin("down", "--keep")
        cluster.admin("up")
        self.assertEqual(cluster.ask("balance", node=2), wanted)
