"""Machines of several nodes, which share one connection to each other machine."""
import re
import signal

from faults import PROMISED
from harness import sleepers
from rig import RigTest, address


class Gateways(RigTest):
    machines, rig_options = 4, {"nodes_each": 5}

    def calls_to(self, machine):
        """Of each connection that another machine has made to this one: our node's port, the caller, and the bytes each way."""
        lines = self.rig.on(machine).sh("ss -HtniO state established '( sport >= :7402 and sport < :7407 )'").stdout
        calls = re.findall(rf"(?m)^\d+ +\d+ +{address(machine)}:(\d+) +(\S+)(.*)", lines)
        return {(port, caller, *re.findall(r"bytes_(?:sent|received):\d+", rest)) for port, caller, rest in calls}

    def stop_a_shot_after(self, fault):
        shot = self.job(sleepers(60), node=4)
        shot.expect("ready\n")
        fault()
        shot.signal(signal.SIGINT)
        self.assertEqual(shot.process.wait(PROMISED), 130)
        self.assertEqual({row["state"] for row in self.rig.ask("nodes")}, {"up"})

    def test_a_shot_on_every_node_calls_few_of_them(self):
        def nodes(calls):
            return {port for port, *_ in calls}
        # Gateways change while the farm starts, by the order of the joins. So only connections that the shot has used count.
        before = [self.calls_to(machine) for machine in self.rig.machines]
        self.stop_a_shot_after(lambda: None)
        after = [self.calls_to(machine) for machine in self.rig.machines]
        for old, new in zip(before, after):  # A second gateway is called whenever a busy host makes the first slow.
            self.assertLessEqual(len(nodes(new) - nodes(old)), 2)
        used = [len(nodes(new - old)) for old, new in zip(before, after)]
        self.assertTrue(0 < sum(used) <= self.rig.size // 2, used)
        self.assertLess(sum(len(nodes(calls)) for calls in after), self.rig.size)

    def test_ctrl_c_goes_round_a_break_between_two_machines(self):
        self.stop_a_shot_after(lambda: self.rig.drop(f"ip saddr {address(1)} ip daddr {address(4)} ip protocol tcp"))

    def test_ctrl_c_goes_round_a_gateway_that_a_firewall_has_cut_off(self):
        rows = [row for row in self.rig.ask("nodes") if self.rig.machine_of(row["node"]) == 4]
        port = 7402 + next(index for index, row in enumerate(rows) if row["role"] != "coordinator")

        def cut():
            self.rig.drop(f"ip daddr {address(4)} tcp dport {port}")
            self.rig.drop(f"ip saddr {address(4)} tcp sport {port}")
        self.stop_a_shot_after(cut)
