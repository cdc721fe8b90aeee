"""Memory limits that the kernel enforces.

They need an empty cgroup with the memory controller, which the tests may change. As root:

    echo +memory >/sys/fs/cgroup/cgroup.subtree_control; mkdir /sys/fs/cgroup/vp-test
    VP_TEST_CGROUP=/sys/fs/cgroup/vp-test ctest --test-dir build -R e2e_cgroups -V

Where the controller is bound to version 1, make and name /sys/fs/cgroup/memory/vp-test instead.
"""
import os
import subprocess
import unittest
from pathlib import Path

from harness import VP, ClusterTest, eventually

SUBTREE = os.environ.get("VP_TEST_CGROUP")
PYTHON = "/usr/bin/python3"
MIB = 1 << 20
IS_VERSION_1 = SUBTREE and Path(SUBTREE, "memory.limit_in_bytes").exists()
LIMIT, EVENTS = ("memory.limit_in_bytes", "memory.oom_control") if IS_VERSION_1 else ("memory.max", "memory.events")


def config_of(cluster, node):
    return Path(cluster.environment()["VP_CLUSTER"]) / f"private/node-{node}.toml"


class Settings(ClusterTest):
    nodes = 1

    def test_a_folder_that_is_no_cgroup_is_refused(self):
        original = config_of(self.cluster, 1)
        config = original.with_name("wrong.toml")
        config.write_text(f'cgroup = "{self.cluster.files}"\n{original.read_text()}')
        done = subprocess.run([Path(VP).with_name("vpd"), "--config", config], capture_output=True, text=True, timeout=60)
        self.assertRan(done, 2, stderr="is no cgroup with the memory controller")


@unittest.skipUnless(SUBTREE, "VP_TEST_CGROUP names no cgroup for the tests")
class Limits(ClusterTest):
    nodes, up_options = 2, ("--cores", "2", "--memory", "1G")

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        for node in (1, 2):
            config = config_of(cls.cluster, node)
            config.write_text(f'cgroup = "{SUBTREE}"\n{config.read_text()}')
            cls.cluster.admin("restart", node)
        cls.cluster.await_all_up()

    def setUp(self):
        eventually(lambda: not self.cgroups(), "earlier cgroups to be removed")

    def cgroups(self, node="*"):
        return list(Path(SUBTREE).glob(f"node-{node}/need-*"))

    def members(self, node="*"):
        return [pid for cgroup in self.cgroups(node) for pid in (cgroup / "cgroup.procs").read_text().split()]

    def test_the_kernel_ends_the_largest_program_of_a_need_and_no_other(self):
        hog = f"{PYTHON} -c 'import sys; sys.stdin.readline(); kept = b\"x\" * (600 << 20); print(\"survived\")'"
        neighbour = self.job("need -m 100M /bin/sleep 1000")
        client = self.job(f"""exec 3<&0
            f() {{ /bin/sleep 1000 & small=$!; {hog} <&3 & wait $!; echo "$? $WAIT_REASON"; read go; kill -0 $small && kill $small; }}
            need -m 150M f""")
        eventually(lambda: len(self.members()) == 3, "the programs to be confined")
        ours, = (cgroup for cgroup in self.cgroups() if int((cgroup / LIMIT).read_text()) == 150 * MIB)
        client.send("\n")
        self.assertEqual(client.line(), "137 killed for memory")
        self.assertIn("oom_kill 1\n", (ours / EVENTS).read_text())
        client.send("\n")
        self.assertEqual(client.status(), 0)
        self.assertEqual(self.cluster.job(neighbour.job)["failed"], 0)

    def test_another_sigkill_is_not_put_down_to_memory(self):
        client = self.job('need -m 100M /bin/sleep 1000 & wait $!; echo "$WAIT_REASON"')
        real_pid, = eventually(self.members, "the program to be confined")
        os.kill(int(real_pid), 9)
        self.assertEqual(client.line(), "killed by signal KILL")

    def test_a_need_that_moves_is_confined_again(self):
        client = self.job("need -m 100M /bin/sleep 1000 & echo $!; wait")
        program = int(client.line())
        eventually(self.members, "the program to be confined")
        other = 3 - self.cluster.process(program)["node"]
        self.cluster.must("migrate", program, other)
        eventually(lambda: self.members(other) and not self.members(3 - other), "it to be confined there")
