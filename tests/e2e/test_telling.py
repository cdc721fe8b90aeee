"""What `vp run` says beside its status, and Ctrl-Z beside a silent node."""
import os
import signal
import time

from faults import HOME, PROMISED, VICTIM, FaultTest, child_on, go_to
from harness import VP, eventually


class Telling(FaultTest):
    def on_terminal(self, script, *options, node=HOME):
        terminal = self.terminal(VP, "run", "--place", "here", *options, "-c", f"echo $$\n{script}", node=node)
        terminal.job = int(terminal.line())
        self.addCleanup(self.cluster.vp, "kill", "-s", "KILL", "--job", terminal.job)
        terminal.expect("up\n")
        return terminal

    def test_a_killed_producer_is_named_at_the_end_and_kept_on_record(self):
        terminal = self.on_terminal(f"{{ {go_to(VICTIM)}; echo up; sleep 1000; }} | while read x; do echo $x; done")
        self.crash(VICTIM)
        said = rf"killed by node failure \(node {VICTIM}\)"
        terminal.expect(said)
        self.assertEqual(terminal.status(), 0)
        self.assertRegex(self.cluster.job(terminal.job)["notices"], said)
        for command in ("wait", "attach"):
            self.assertRan(self.cluster.vp(command, terminal.job), 0, "", said)

    def test_the_loss_of_the_first_process_is_told_while_others_live(self):
        terminal = self.on_terminal(f"sleep 1000 & {go_to(VICTIM)}; echo up; wait")
        self.crash(VICTIM)
        terminal.expect("first process was killed by node failure; waiting", PROMISED)
        terminal.type("\x03")
        terminal.expect("first process was killed by node failure$")
        self.assertEqual(terminal.status(), 137)

    def test_output_that_cannot_be_written_forbids_success_but_a_closed_pipe_does_not(self):
        with open("/dev/full", "w") as full:
            done = self.cluster.vp("run", "-c", "echo lost", capture_output=False, stdout=full, stderr=-1)
        self.assertRan(done, 1, stderr="output was lost: No space left")
        client = self.job("read go; echo unread; exit 0")
        client.process.stdout.close()
        client.send("\n")
        self.assertEqual(client.status(), 0)

    def test_a_slow_ctrl_c_names_a_process_in_its_grace(self):
        terminal = self.on_terminal("trap '' INT; echo up; exec sleep 1000", "--grace", "1000")
        terminal.type("\x03")
        terminal.expect(rf"waiting for process {terminal.job} \(.*\) on node {HOME}")

    def test_a_slow_ctrl_c_names_a_silent_node_of_the_job(self):
        terminal = self.on_terminal(child_on(VICTIM, "sleep 1000") + "trap wait INT; wait")
        self.pause(VICTIM)
        terminal.type("\x03")
        terminal.expect(rf"waiting for node {VICTIM} on .*, which is not answering")

    def test_a_slow_ctrl_c_names_the_clients_own_node(self):
        terminal = self.on_terminal(f"{go_to(HOME)}; echo up; sleep 1000", node=VICTIM)
        self.pause(VICTIM)
        terminal.type("\x03")
        terminal.expect(rf"waiting for node {VICTIM}, which vp talks to")
        self.assertEqual(terminal.status(), 130)

    def test_ctrl_z_beside_a_silent_node_stops_the_job_and_keeps_it(self):
        client = self.launch(f"{go_to(HOME)}; echo up; read line; echo done", node=VICTIM)
        self.pause(VICTIM)
        client.signal(signal.SIGTSTP)
        os.waitpid(client.process.pid, os.WUNTRACED)
        time.sleep(2 * PROMISED)  # The verdict, and the time that any other client would have to come back.
        self.assertEqual(self.cluster.process(client.job, node=HOME)["state"], "stopped")
        client.signal(signal.SIGCONT)
        client.send("\n")
        self.assertEqual(client.finish(), (0, "done\n"))

    def test_a_continue_that_comes_before_vp_has_stopped_calls_the_stop_off(self):
        client = self.launch(f"{go_to(HOME)}; echo up; read line; echo done", node=VICTIM)
        self.pause(VICTIM)
        client.signal(signal.SIGTSTP)
        time.sleep(0.3)
        client.signal(signal.SIGCONT)
        eventually(lambda: self.cluster.ask("jobs", client.job, node=HOME)[0]["client"] != VICTIM, "the client to leave")
        client.send("\n")
        self.assertEqual(client.finish(), (0, "done\n"))
