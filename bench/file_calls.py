#!/usr/bin/env python3
"""What a managed shell's file calls cost: bench/file_calls.py BIN_FOLDER... Several builds are timed by turns."""
import json
import os
import re
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

CALLS, ROUNDS, IDLE_SECONDS = 5000, 9, 4.5
LOOP = "while [ $((i += 1)) -le %d ]; do %%s; done" % CALLS
SCRIPTS = {"[ -e f ]": LOOP % "[ -e f ]", "read": LOOP % "read line" + " <f", "echo": LOOP % "echo line" + " >g",
           "open and close": LOOP % ": <f"}


class Cluster:
    def __init__(self, binaries, folder):
        self.vp, self.folder = Path(binaries).resolve() / "vp", Path(folder)
        self.how = {"env": {**os.environ, "VP_CLUSTER": f"{folder}/cluster", "VP_NODE": "1"}, "cwd": folder, "text": True}
        (self.folder / "f").write_text("line\n" * CALLS)

    def call(self, *words):
        return subprocess.run([self.vp, *words], check=True, stdout=subprocess.PIPE, **self.how).stdout

    def seconds(self, script):
        """From a line that the job reads to the line that it prints next, and the node's memory by then."""
        words = [self.vp, "run", "--place", "here", "-c", f"migrate 2; echo; read _; {script}; echo; read _; :"]
        with subprocess.Popen(words, stdin=subprocess.PIPE, stdout=subprocess.PIPE, **self.how) as job:
            job.stdout.readline()
            began = time.perf_counter()
            print(file=job.stdin, flush=True)
            job.stdout.readline()
            return time.perf_counter() - began, self.memory()

    def memory(self):
        """KiB of anonymous pages and page tables, by process name."""
        pids = [row["pid"] for row in json.loads(self.call("cluster", "status", "--json")) if row["node"] == 2]
        used = {}
        for pid in pids:
            process = Path(f"/proc/{pid}")
            pids += (process / f"task/{pid}/children").read_text().split()
            text = (process / "smaps_rollup").read_text() + (process / "status").read_text()
            used[(process / "comm").read_text().strip()] = sum(map(int, re.findall(r"(?:Pss_Anon|VmPTE):\s*(\d+)", text)))
        return used


def measure(clusters):
    samples = {cluster: {} for cluster in clusters}
    for _ in range(ROUNDS):
        time.sleep(IDLE_SECONDS)
        for cluster, found in samples.items():
            for name, script in (("first call on an idle node", "[ -e f ]"), ("first call of the next job", "[ -e f ]"),
                                 ("no call", ":")):
                took, memory = cluster.seconds(script)
                found.setdefault(f"{name}, us", []).append(took * 1e6)
            for name, kib in memory.items():
                found.setdefault(f"{name}, KiB", []).append(kib)
            for name, script in SCRIPTS.items():
                found.setdefault(f"{name}, us", []).append(cluster.seconds(script)[0] * 1e6 / CALLS)
    for cluster, found in samples.items():
        print(cluster.vp.parent)
        for name, values in found.items():
            print(f"  {name:34} {statistics.median(values):7.0f}  ({min(values):.0f} to {max(values):.0f})")


def main():
    with tempfile.TemporaryDirectory() as scratch:
        clusters = [Cluster(binaries, tempfile.mkdtemp(dir=scratch)) for binaries in sys.argv[1:]]
        try:
            for cluster in clusters:
                cluster.call("cluster", "up", "--nodes", "2")
            measure(clusters)
        finally:
            for cluster in clusters:
                cluster.call("cluster", "down")


if __name__ == "__main__":
    main()
