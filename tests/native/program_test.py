"""What the tests of real programs share. To run one file:  cd tests/native && python3 -B -m unittest -v test_moves"""
import contextlib
import itertools
import shutil
import sys
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
from harness import PATIENCE, ROOT, VP, VSH, ClusterTest, eventually, needs_root  # noqa: E402, F401

BUILD = Path(VP).parents[1]
PYTHON = "/usr/bin/python3"
NOBODY = 65534


def status_of(pid):
    lines = Path(f"/proc/{pid}/status").read_text().splitlines()
    return {name: value.split() for name, _, value in (line.partition(":") for line in lines)}


def programs_in(folder, name):
    """The real PIDs of those that have that name and work in that folder."""
    found = []
    for process in Path("/proc").glob("[0-9]*"):
        with contextlib.suppress(OSError):
            if (process / "cwd").readlink() == folder and (process / "exe").readlink().name.startswith(name):
                found.append(int(process.name))
    return found


class ProgramTest(ClusterTest):
    nodes = 3

    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        cls.cluster.must("balance", "off")

    def program(self, name):
        """One of programs/*.c, copied to where every user can run it."""
        copy = self.cluster.files / name
        if not copy.exists():
            shutil.copy(BUILD / "tests/native" / f"native_{name}", copy)
        return copy

    def launch(self, *command, **how):
        """Starts a program that first prints the PID to be moved, which becomes the client's `pid`."""
        client = self.start("run", "--place", "here", *command, **how)
        client.pid = int(client.line())
        return client

    def other_nodes(self, pid):
        """Nodes in turn, beginning with one that the process is not on."""
        return itertools.islice(itertools.cycle(range(1, self.nodes + 1)), self.cluster.process(pid)["node"], None)

    def move(self, pid, times=1):
        for node in itertools.islice(self.other_nodes(pid), times):
            self.cluster.must("migrate", pid, node)
        self.assertEqual(self.cluster.process(pid)["node"], node)

    def assertEndsWell(self, client, pattern=r"\Aok\n\Z"):
        client.process.stdin.close()
        status, output = client.finish()
        self.assertEqual(status, 0, output)
        self.assertRegex(output, pattern)
