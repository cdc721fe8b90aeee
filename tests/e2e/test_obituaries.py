"""A daemon that dies on a living machine is reported at once. The lease is so long here that nothing else could do it."""
import os
import signal
import time
from pathlib import Path

from faults import HOME, KILLED, PROMISED, REPORT, VICTIM, FaultTest, child_on
from harness import eventually

# It prints its real PID.
PROGRAM = """exec /usr/bin/python3 -c '
import os, time
print("real", os.path.realpath("/proc/self/ns").split("/")[-2], flush=True)
time.sleep(1000)'"""


def stat_of(pid):
    """Its name, state and parent, or None."""
    try:
        name, _, rest = Path(f"/proc/{pid}/stat").read_text().partition("(")[2].rpartition(") ")
    except OSError:
        return None
    return name, rest.split()[0], int(rest.split()[1])


def processes():
    return {int(name): stat for name in os.listdir("/proc") if name.isdigit() and (stat := stat_of(name))}


class Obituaries(FaultTest):
    up_options = ("--lease-ms", 30000)

    def daemon(self, node):
        return next(row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] == node)

    def kill_daemon(self, node):
        self.addCleanup(self.cluster.admin, "restart", node)
        os.kill(self.daemon(node), signal.SIGKILL)

    def row(self, node):
        return self.cluster.ask("nodes", node=HOME)[node - 1]

    def assert_is_not_declared_dead(self, node):
        time.sleep(2)
        self.assertNotEqual(self.row(node)["state"], "down")

    def watcher(self):
        """The one that holds a pipe of the victim's daemon."""
        def pipes(pid):
            return {os.readlink(fd) for fd in Path(f"/proc/{pid}/fd").iterdir() if fd.is_fifo()}
        ours = pipes(self.daemon(VICTIM))
        for pid, (name, _, _) in processes().items():
            try:
                if name == "vpd-watcher" and ours & pipes(pid):
                    return pid
            except OSError:
                continue
        return None

    def test_its_processes_are_reported_and_its_real_programs_are_gone_by_then(self):
        client = self.launch(child_on(VICTIM, PROGRAM) + REPORT)
        program = int(client.expect(r"real (\d+)\n")[1])
        self.kill_daemon(VICTIM)
        client.expect(KILLED, PROMISED)
        self.assertIn((stat_of(program) or "?Z")[1], "ZX")
        self.assertEqual(self.row(VICTIM)["why"], "its daemon died")

    def test_so_is_a_coordinator(self):
        victim = min(row["node"] for row in self.cluster.ask("nodes") if row["role"] == "coordinator" and row["node"] != HOME)
        client = self.launch(child_on(victim, "sleep 1000") + REPORT)
        self.kill_daemon(victim)
        client.expect(KILLED, PROMISED)

    def test_nothing_is_said_if_the_spawner_did_not_see_the_programs_end(self):
        client = self.launch(child_on(VICTIM, "[ -e /etc/passwd ]; " + PROGRAM) + REPORT)
        client.expect(r"real (\d+)\n")
        daemon = self.daemon(VICTIM)
        spawner = next(pid for pid, (name, _, parent) in processes().items() if (name, parent) == ("vpd-spawner", daemon))
        os.kill(daemon, signal.SIGSTOP)
        os.kill(spawner, signal.SIGKILL)
        self.kill_daemon(VICTIM)
        self.assert_is_not_declared_dead(VICTIM)

    def test_a_watcher_that_is_killed_is_replaced(self):
        first = eventually(self.watcher, "a watcher")
        os.kill(first, signal.SIGKILL)
        eventually(lambda: self.watcher() not in (None, first), "another watcher")
        self.kill_daemon(VICTIM)
        eventually(lambda: self.row(VICTIM)["state"] == "down", "the verdict", PROMISED)

    def test_vp_cluster_kill_is_silent(self):
        eventually(self.watcher, "a watcher")
        self.crash(VICTIM)
        self.assert_is_not_declared_dead(VICTIM)
