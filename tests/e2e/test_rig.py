"""The rig must hide nothing that separate machines would show, or the tests that use it prove little."""
import subprocess

from harness import eventually
from rig import RigTest


class SeparateMachines(RigTest):
    machines, rig_options = 5, {"nfs": True, "workstations": 1, "own_clocks": True}

    def test_each_machine_has_its_own_name_and_places(self):
        self.assertRan(self.rig.on(1).sh("touch /tmp/a /var/tmp/a /dev/shm/a /run/a; hostname"), 0, "render1\n")
        self.assertRan(self.rig.on(2).sh("ls /tmp/a /var/tmp/a /dev/shm/a /run/a 2>/dev/null; hostname"), 0, "render2\n")

    def test_a_write_reaches_other_machines_only_at_its_close(self):
        writer = self.enterContext(subprocess.Popen(
            self.rig._command(["python3", "-c", "f = open('log', 'wb', 0); f.write(b'text'); print(flush=True); input()"]),
            stdin=subprocess.PIPE, stdout=subprocess.PIPE))
        writer.stdout.readline()
        self.assertEqual([self.rig.on(machine).sh("cat log").stdout for machine in (1, 2)], ["text", ""])
        writer.communicate(b"\n")
        self.assertRan(self.rig.on(2).sh("cat log"), 0, "text")

    def test_a_stalled_mount_holds_up_its_own_machine(self):
        self.rig.stall(2)
        self.assertRan(self.rig.on(1).sh("echo text >stalled"), 0)
        self.assertRaises(subprocess.TimeoutExpired, self.rig.on(2).sh, "exec cat stalled", timeout=1)

    def test_a_workstation_runs_a_job_on_the_farm(self):
        self.assertRan(self.rig.on(6).vp("run", "-c", "migrate 3; hostname"), 0, "render3\n")

    def test_a_machine_that_loses_power_is_reported_and_returns_empty(self):
        victim = self.rig.plain_worker()
        self.rig.on(victim).sh("touch /tmp/mark")
        client = self.job(f"{{ migrate {victim}; echo up; sleep 1000; }} & wait $!; echo $WAIT_REASON", node=1)
        client.expect("up\n")
        self.rig.power_off(victim)
        self.assertEqual(client.line(), "killed by node failure")
        self.rig.power_on(victim)
        eventually(lambda: self.rig.vp("run", "-c", f"migrate {victim}").returncode == 0, "the machine's return")
        self.assertRan(self.rig.on(victim).sh("test -e /tmp/mark"), 1)
