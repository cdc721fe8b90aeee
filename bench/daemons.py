"""This machine's daemons, as the operating system sees them."""
import contextlib
import os
import subprocess
import tempfile
import time
from pathlib import Path

from shot import now, require


@contextlib.contextmanager
def started(options, *up_options):
    """Runs a cluster in a folder of its own, and gives the time that it took to start."""
    with tempfile.TemporaryDirectory(prefix="vp-bench-") as folder:
        os.environ["VP_CLUSTER"] = folder
        transport = ["--transport", options.transport] if options.transport else []
        try:
            began = now()
            up = subprocess.run([options.vp, "cluster", "up", "--nodes", str(options.nodes), *transport, *up_options],
                                stdout=subprocess.DEVNULL)
            require(up.returncode == 0, "the cluster did not start")
            yield {"cluster_up_s": round(now() - began, 2)}
        finally:
            subprocess.run([options.vp, "cluster", "down"], stdout=subprocess.DEVNULL)


class Daemons:
    def __init__(self, cluster):
        self.procs = [Path(f"/proc/{row['pid']}") for row in cluster.ask("cluster", "status") if row["node"]]

    def private_kib(self):
        return sum(int(line.split()[1]) for proc in self.procs
                   for line in (proc / "smaps_rollup").read_text().splitlines() if line.startswith("Private_"))

    def anonymous_kib(self):
        """Heaps and stacks. Unlike private_kib it walks no page table, so it can be read under load."""
        return sum(int(line.split()[1]) for proc in self.procs
                   for line in (proc / "status").read_text().splitlines() if line.startswith("RssAnon"))

    def cpu_seconds(self):
        ticks = sum(int(field) for proc in self.procs for field in (proc / "stat").read_text().split()[13:15])
        return ticks / os.sysconf("SC_CLK_TCK")

    def cores_used(self, seconds):
        before, began = self.cpu_seconds(), now()
        time.sleep(seconds)
        return round((self.cpu_seconds() - before) / (now() - began), 2)
