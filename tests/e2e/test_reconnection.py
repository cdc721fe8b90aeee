"""Clients whose node crashes, pauses or is cut off."""
import os
import signal
import time

from faults import HOME, PROMISED, VICTIM, FaultTest, child_on, go_to
from harness import RETRYABLE, eventually

CANNOT_TELL = 69


class Clients(FaultTest):
    def echo_job(self):
        """Its client is at VICTIM, and so is its origin, but its only process has left."""
        return self.launch(f"{go_to(HOME)}; trap 'echo bye; exit 3' INT; echo up; "
                           'while read line; do echo "<$line>"; done', node=VICTIM)

    def check_carries_on(self, client):
        client.send("after\n")
        self.assertEqual(client.line(), "<after>")
        self.assertEqual(self.cluster.job(client.job)["state"], "running")
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (3, "bye\n"))

    def test_a_client_whose_node_crashes_goes_to_another(self):
        client = self.echo_job()
        self.crash(VICTIM)
        self.check_carries_on(client)

    def test_a_client_whose_node_is_cut_off_goes_to_another(self):
        client = self.echo_job()
        self.cut_off(VICTIM)
        self.check_carries_on(client)

    def test_a_node_that_returns_from_a_pause_does_not_hang_up_the_client_that_left_it(self):
        client = self.echo_job()
        self.pause(VICTIM)
        eventually(lambda: self.cluster.ask("jobs", client.job, node=HOME)[0]["client"] != VICTIM, "the client to leave")
        self.cluster.admin("resume", VICTIM)
        time.sleep(2)
        self.check_carries_on(client)

    def test_a_ctrl_c_sent_to_a_silent_node_arrives_once(self):
        client = self.launch(f"{go_to(HOME)}; trap 'echo caught' INT; echo up; read a; read b", "--grace", "1000",
                             node=VICTIM)
        self.pause(VICTIM)
        client.signal(signal.SIGINT)
        self.assertEqual(client.line(), "caught")
        self.cluster.admin("resume", VICTIM)
        time.sleep(1)
        client.send("\n\n")
        self.assertEqual(client.finish(), (0, ""))

    def test_output_is_exact_across_the_loss_of_the_clients_node(self):
        client = self.launch(f"{go_to(HOME)}; echo up; i=0; while [ $i -lt 100000 ]; do echo $((i += 1)); done",
                             node=VICTIM)
        self.assertEqual(client.line(), "1")
        self.crash(VICTIM)
        self.assertEqual(client.finish(), (0, "".join(f"{i}\n" for i in range(2, 100001))))

    def test_a_job_that_loses_its_first_process_stays_listed_and_killable(self):
        client = self.launch(child_on(HOME, "sleep 1000") + "wait", node=VICTIM)
        self.cluster.job(client.job)
        self.crash(VICTIM)
        eventually(lambda: "outlived" in (self.cluster.job(client.job)["waiting_for"] or ""), "the verdict")
        self.cluster.must("kill", "--job", client.job)
        self.assertEqual(client.status(), 137)
        self.assertEqual(self.cluster.job(client.job)["reason"], "killed by node failure")

    def test_a_job_whose_client_dies_with_its_node_is_hung_up(self):
        client = self.launch(f"{go_to(HOME)}; echo up; sleep 1000", node=VICTIM)
        client.signal(signal.SIGSTOP)
        self.crash(VICTIM)
        client.signal(signal.SIGKILL)
        self.assertRan(self.cluster.vp("wait", client.job), 129)

    def test_a_client_stays_with_a_node_that_is_the_last_to_wake_from_a_stall(self):
        client = self.echo_job()
        daemons = {row["node"]: row["pid"] for row in self.cluster.ask("cluster", "status")}
        self.pause("1-5")
        time.sleep(5)
        for node in range(1, VICTIM + 1):
            os.kill(daemons[node], signal.SIGCONT)
            time.sleep(0.05)
        client.send("between\n")
        self.assertEqual(client.line(), "<between>")
        self.assertEqual(self.cluster.job(client.job)["client"], VICTIM)
        self.check_carries_on(client)

    def test_a_stall_of_the_whole_cluster_kills_nobody(self):
        client = self.echo_job()
        self.pause("1-5")
        time.sleep(PROMISED)
        self.cluster.admin("resume", "1-5")
        self.check_carries_on(client)

    def test_ctrl_c_frees_the_user_in_the_end_though_no_node_answers(self):
        client = self.echo_job()
        self.pause("1-5")
        eventually(lambda: client.signal(signal.SIGINT) or client.process.poll(), "vp to give up")
        self.assertEqual(client.status(), RETRYABLE)

    def test_a_draining_node_sends_its_clients_and_new_jobs_away(self):
        client = self.echo_job()
        self.addCleanup(self.cluster.vp, "undrain", VICTIM)
        self.cluster.must("drain", VICTIM)
        self.assertNotEqual(self.cluster.job(client.job)["client"], VICTIM)
        self.assertNotEqual(self.cluster.must("run", "-c", "whereami", node=VICTIM), f"{VICTIM}\n")
        self.crash(VICTIM)
        self.check_carries_on(client)

    def test_a_job_stopped_by_ctrl_z_outlives_its_clients_node(self):
        client = self.echo_job()
        client.signal(signal.SIGTSTP)
        os.waitpid(client.process.pid, os.WUNTRACED)
        self.cluster.must("run", "-c", ":", node=VICTIM)  # So the ledger has what that node sent before.
        self.crash(VICTIM)
        time.sleep(2 * PROMISED)  # The verdict, and the time that any other client would have to come back.
        client.signal(signal.SIGCONT)
        self.check_carries_on(client)

    def test_a_client_stopped_by_sigstop_keeps_its_job_though_its_node_dies(self):
        client = self.echo_job()
        client.signal(signal.SIGSTOP)
        self.crash(VICTIM)
        time.sleep(2 * PROMISED)  # The verdict, and the time in which a client that has exited is missed.
        client.signal(signal.SIGCONT)
        self.check_carries_on(client)

    def test_a_move_whose_outcome_is_lost_with_the_cluster_is_not_called_retryable(self):
        job = self.launch("echo up; read line").job
        mover = self.start("migrate", "-", node=VICTIM)
        mover.send(f"{job} 1\n")
        self.assertEqual(mover.line(), f"{job} 1 ok")
        self.cluster.admin("pause", "1-5")
        mover.send(f"{job} 2\n")
        mover.process.stdin.close()
        self.crash("1-5")
        self.assertEqual(mover.finish(), (CANNOT_TELL, f"{job} 2 unknown\n"))

    def test_a_move_waits_for_the_verdict_on_a_silent_node_and_is_then_made_elsewhere(self):
        job = self.launch("echo up; read line").job
        mover = self.start("migrate", "-", node=VICTIM)
        mover.send(f"{job} 1\n")
        self.assertEqual(mover.line(), f"{job} 1 ok")
        self.pause(VICTIM)
        mover.send(f"{job} 2\n")
        self.assertEqual(mover.line(), f"{job} 2 ok")
        self.assertEqual(self.cluster.ask("nodes", node=HOME)[VICTIM - 1]["state"], "down")
