"""Machines whose heartbeats pass while their data does not, as behind a firewall or with a wrong MTU."""
import contextlib
import signal
import subprocess
import time

from faults import KILLED, PROMISED, REPORT, child_on
from rig import RigTest, address

LARGE = {"LARGE": "x" * 5000}  # In the environment, it makes every fork to another node a large packet.


class DataPathTest(RigTest):
    def row(self, node, via):
        return self.rig.ask("nodes", node=via)[node - 1]

    def await_removal(self, nodes, via):
        """A listing has the states of the moment when it began, and may then take a second. So one begins at the deadline."""
        def all_down(**how):
            rows = self.rig.ask("nodes", node=via, **how)
            return all(rows[node - 1]["state"] == "down" for node in nodes)
        deadline = time.monotonic() + PROMISED
        with contextlib.suppress(subprocess.TimeoutExpired):
            while not all_down(timeout=deadline - time.monotonic()):
                time.sleep(0.05)
        self.assertTrue(all_down(), f"{nodes} were not removed in time")
        for node in nodes:
            self.assertRegex(self.row(node, via)["why"], "^no data path")


class OneNodeAMachine(DataPathTest):
    machines = 6

    def test_ctrl_c_returns_beside_a_node_that_loses_large_packets_which_stays_out_until_it_is_mended(self):
        victim = self.rig.plain_worker()
        self.rig.drop(f"ip daddr {address(victim)} ip length gt 1400")
        script = "i=0; while [ $((i += 1)) -le 100 ]; do { echo up; sleep 1000; } & done; wait"
        shot = self.job(script, "--place", "random", node=1, env=LARGE)
        shot.expect("up\n" * 55)  # So the workers have left their parent's node, and some for the victim.
        shot.signal(signal.SIGINT)
        self.await_removal([victim], via=1)
        self.assertEqual(shot.status(), 130)

        self.rig.admin("restart", victim, "--no-wait")
        for _ in range(10):
            time.sleep(0.4)
            self.assertEqual(self.row(victim, via=1)["state"], "down")
        self.assertRan(self.rig.vp("run", "-c", ":", node=victim), 75, "", "no data path")
        self.rig.heal()
        self.rig.await_all_up()

    def test_a_coordinator_without_tcp_does_not_hide_the_death_of_another_node(self):
        rows = self.rig.ask("nodes")
        grey = min(row["node"] for row in rows if row["role"] == "coordinator")
        home, doomed = [row["node"] for row in rows if row["role"] != "coordinator"][:2]
        shot = self.job(f"migrate {doomed} && echo up && sleep 1000", "--place", "here", node=home)
        shot.expect("up\n")
        self.rig.drop(f"ip saddr {address(grey)} ip protocol tcp")
        self.addCleanup(self.rig.admin, "restart", doomed)
        self.rig.admin("kill", doomed)
        self.assertEqual(shot.status(), 137)
        self.await_removal([grey], via=home)

    def test_a_node_that_only_one_other_can_reach_is_routed_round(self):
        victim = self.rig.plain_worker()
        others = ", ".join(address(machine) for machine in self.rig.machines if machine not in (2, victim))
        self.rig.drop(f"ip saddr {{ {others} }} ip daddr {address(victim)} ip length gt 1400")
        client = self.job(child_on(victim, "read line; exit 7") + REPORT, "--place", "here", node=1, env=LARGE)
        client.expect("up\n")
        time.sleep(PROMISED)
        client.send("\n")
        self.assertEqual(client.finish(), (0, "7 exited\n"))


class ManyNodesAMachine(DataPathTest):
    machines, rig_options = 10, {"nodes_each": 3}

    def test_a_whole_machine_that_cannot_send_large_packets_is_removed(self):
        machine = self.rig.machine_of(self.rig.plain_worker())
        nodes = [node for node in range(1, self.rig.size + 1) if self.rig.machine_of(node) == machine]
        client = self.job(child_on(nodes[1], 'read line; echo "$LARGE"') + REPORT, "--place", "here", node=1, env=LARGE)
        client.expect("up\n")
        self.rig.drop(f"ip saddr {address(machine)} ip length gt 1400")
        client.send("\n")
        self.await_removal(nodes, via=1)
        client.expect(KILLED)
        self.assertEqual(sum(row["state"] == "down" for row in self.rig.ask("nodes")), len(nodes))
