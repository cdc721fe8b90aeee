"""A client on a workstation with no node, whose link goes down.

The nodes wait TIMEOUT seconds for a silent machine. With DEFAULT_TIMEOUTS=1 they wait as long as on a farm.
"""
import os
import signal
import time

from harness import RETRYABLE, eventually
from rig import RigTest

DEFAULTS = "DEFAULT_TIMEOUTS" in os.environ
TIMEOUT, OUTAGE, NOTICED_WITHIN = (110, 60, 120) if DEFAULTS else (20, 10, 30)
DESKS = range(5, 12)  # So that the long waits of one test can run side by side.
COUNT = "n=0; until [ -e over ]; do echo $((n += 1)); sleep 0.1; done; echo $n >lines-$$"
QUIET = "trap ': >hung-up-$$; exit' HUP; trap 'echo bye; exit 3' INT; echo up; sleep 1000 & wait"
FLOOD = "for i in $(seq 100); do { until [ -e go ]; do sleep 0.1; done; printf '%0200000d\\n' 0; } & done; wait"


class DistantClient(RigTest):
    rig_options = {"workstations": len(DESKS), "settings": "" if DEFAULTS else f"client_timeout = {TIMEOUT}"}

    def run_at(self, desk, script, node=None):
        client = self.rig.on(desk).start("run", "--place", "here", "-c", f"echo $$\n{script}", node=node)
        self.addCleanup(client.close)
        client.job = int(client.line())
        self.addCleanup(self.rig.vp, "kill", "-s", "KILL", "--job", client.job)
        return client

    def test_an_outage_does_no_harm_and_a_silent_machine_is_noticed_but_a_stopped_client_is_not(self):
        printing, moved, interrupted, silent, stopped, flooded, drained = DESKS
        clients = {printing: self.run_at(printing, COUNT, node=1),
                   moved: self.run_at(moved, f"migrate 1; {COUNT}", node=4),
                   drained: self.run_at(drained, f"migrate 1; {COUNT}", node=3),
                   interrupted: self.run_at(interrupted, QUIET, node=1),
                   silent: self.run_at(silent, QUIET, node=1),
                   stopped: self.run_at(stopped, QUIET, node=1),
                   flooded: self.run_at(flooded, FLOOD, node=1)}
        for desk in (interrupted, silent, stopped):
            clients[desk].expect("up\n")
        for desk in (moved, drained):
            clients[desk].expect("(?=^1\n)")
        for desk in (stopped, flooded):
            clients[desk].signal(signal.SIGSTOP)
        self.write("go", "")
        cut = (printing, moved, interrupted, drained)
        for desk in (*cut, silent):
            self.rig.unplug(desk)
        began = time.monotonic()
        clients[interrupted].signal(signal.SIGINT)
        self.rig.admin("restart", 4)
        self.addCleanup(self.rig.vp, "undrain", 3)
        self.rig.must("drain", 3, "--timeout", OUTAGE)
        self.rig.admin("restart", 3)
        time.sleep(max(0, began + OUTAGE - time.monotonic()))
        for desk in cut:
            self.rig.plug_in(desk)
        self.assertEqual(clients[interrupted].finish(), (3, "bye\n"))
        self.write("over", "")
        for desk in (printing, moved, drained):
            status, output = clients[desk].finish()
            lines = int((self.rig.files / f"lines-{clients[desk].job}").read_text())
            self.assertEqual((status, output.split()), (0, [str(n) for n in range(1, lines + 1)]))

        eventually((self.rig.files / f"hung-up-{clients[silent].job}").exists, "the hang-up",
                   began + NOTICED_WITHIN - time.monotonic())
        self.rig.plug_in(silent)
        self.assertNotEqual(clients[silent].status(), 0)
        self.assertRegex(self.rig.job(clients[silent].job)["notices"], "machine stopped answering")

        time.sleep(5)
        for desk in (stopped, flooded):
            clients[desk].signal(signal.SIGCONT)
        status, output = clients[flooded].finish()
        self.assertEqual((status, len(output)), (0, 100 * 200001))
        clients[stopped].signal(signal.SIGINT)
        self.assertEqual(clients[stopped].finish(), (3, "bye\n"))

    def test_the_machine_of_a_stopped_client_with_a_full_buffer_is_missed_in_time(self):
        client = self.run_at(DESKS[1], f"trap ': >hung-up-$$; exit' HUP; {FLOOD.replace('-e go', '-e go-$$')}", node=1)
        client.signal(signal.SIGSTOP)
        self.write(f"go-{client.job}", "")
        time.sleep(OUTAGE + 5)  # The probes of the full buffer grow far apart.
        self.assertEqual(self.rig.job(client.job)["state"], "running")
        self.rig.unplug(DESKS[1])
        eventually((self.rig.files / f"hung-up-{client.job}").exists, "the hang-up", NOTICED_WITHIN)

    def test_a_job_never_takes_a_nodes_files_for_the_workstations(self):
        desk = self.rig.on(DESKS[0])
        desk.sh("echo 'echo ran' >/tmp/shot.sh; mount -t tmpfs tmpfs /mnt; mkdir /mnt/private")
        for detach in ((), ("--detach",)):
            self.assertRan(desk.vp("run", *detach, "-c", "echo ran", env={"PWD": "/tmp"}), 1, "", "/tmp is render5's own")
        self.assertRan(desk.vp("run", "/tmp/shot.sh"), 1, "", "/tmp/shot.sh is render5's own")
        self.assertRan(desk.vp("run", "-c", "echo ran", env={"PWD": "/mnt/private"}), 126, "",
                       "/mnt/private, cannot be found on node")
        job = desk.must("run", "--detach", "--output", "/mnt/private/log", "-c", "echo ran").strip()
        said = "cannot write the job's output to /mnt/private/log: .*(No such|nonexistent)"
        self.assertRan(desk.vp("wait", job), 126, "", said)
        self.assertRan(desk.vp("logs", job), 0, "", said)

    def test_a_client_that_exits_has_vanished_at_once(self):
        client = self.run_at(DESKS[0], QUIET)
        client.expect("up\n")
        client.signal(signal.SIGKILL)
        eventually((self.rig.files / f"hung-up-{client.job}").exists, "the hang-up", TIMEOUT / 2)

    def test_a_second_ctrl_c_leaves_and_the_first_says_why_it_waits(self):
        desk = self.rig.on(DESKS[0])
        terminal = desk.terminal("sh", "-c", f"cd {self.rig.files}; exec vp run -c 'echo $$; sleep 1000'")
        self.addCleanup(terminal.close)
        job = int(terminal.line())
        self.rig.unplug(DESKS[0])
        terminal.type("\x03")
        terminal.expect("waiting for the cluster: no node answers")
        terminal.type("\x03")
        self.assertEqual(terminal.status(), RETRYABLE)
        self.rig.plug_in(DESKS[0])
        self.assertIn(self.rig.vp("wait", job).returncode, (129, 130, 137))
