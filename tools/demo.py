#!/usr/bin/env python3
"""A tour of a cluster on this machine: move a real program, launch a shot, move it about, lose a node, press Ctrl-C.

usage: demo.py VP [--nodes N]
"""
import argparse
import collections
import json
import os
import random
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

SHOT = Path(__file__).with_name("demo-shot.sh")
# It holds 64 MiB, and folds all of it into a checksum for each line that it reads.
REAL_PROGRAM = """import hashlib, os, sys
scene, checksum = bytearray(range(256)) * (1 << 18), hashlib.sha256()
print(os.getpid(), flush=True)
for frame, _ in enumerate(sys.stdin):
    scene[frame << 20] += 1
    checksum.update(scene)
    print(checksum.hexdigest()[:16], flush=True)"""
WORKER = "sleep 86400"
WORKERS_A_NODE, WORKERS_A_GROUP = 20, 80
now = time.monotonic


def nodes_that_fit():
    """A node wants a 32nd of a core and, with room to spare, 16 MiB."""
    meminfo = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
    memory = int(meminfo["MemAvailable:"]) << 10
    limit = Path("/sys/fs/cgroup/memory.max")
    if limit.exists() and limit.read_text().strip().isdigit():
        memory = min(memory, int(limit.read_text()))
    return max(8, min(1000, 32 * len(os.sched_getaffinity(0)), memory // (16 << 20)))


def heading(text):
    print(f"\n\033[1m{text}\033[0m" if sys.stdout.isatty() else f"\n== {text}", flush=True)


def show(text, lines=12):
    for line in text.splitlines()[:lines]:
        print("   ", line)


def progress(done, total):
    if sys.stdout.isatty():
        print(f"\r    [{'#' * (40 * done // total):<40}] {done:,} of {total:,}", end="\n" * (done == total), flush=True)


def require(condition, complaint):
    if not condition:
        raise SystemExit(f"demo: {complaint}")


class Demo:
    def __init__(self, vp, nodes):
        self.program, self.nodes, self.shot = vp, nodes, None
        self.groups = max(2, nodes * WORKERS_A_NODE // WORKERS_A_GROUP)
        self.workers = self.groups * WORKERS_A_GROUP

    def vp(self, *words, input=None, quiet=False):
        if not quiet:
            print("  $ vp", *words, flush=True)
        done = subprocess.run([self.program, *map(str, words)], input=input, capture_output=True, text=True)
        require(done.returncode == 0, f"vp {words[0]} failed: {done.stderr}")
        return done.stdout

    def processes(self):
        return json.loads(self.vp("ps", "--job", self.job, "--json", quiet=True))

    def start_cluster(self):
        heading(f"Start {self.nodes} nodes, each a daemon of its own, and their etcd")
        began = now()
        self.vp("cluster", "up", "--nodes", self.nodes)
        show(f"up in {now() - began:.1f} s")
        self.vp("balance", "off", quiet=True)  # The demo must know who is on the node that it kills.

    def move_a_real_program(self):
        heading("Move an unmodified Python, which holds 64 MiB, from node to node. Its answers must be those of plain Linux")
        command, stops = [sys.executable, "-c", REAL_PROGRAM], random.sample(range(1, self.nodes + 1), 4)
        _, *wanted = subprocess.run(command, input="\n" * len(stops), capture_output=True, text=True).stdout.split()
        print("  $ vp run python3 -c ...", flush=True)
        with subprocess.Popen([self.program, "run", *command], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True) as job:
            pid = int(job.stdout.readline())
            for node, checksum in zip(stops, wanted, strict=True):
                self.vp("migrate", pid, node)
                print(file=job.stdin, flush=True)
                require(job.stdout.readline().strip() == checksum, "the program's answer changed")
                row, = json.loads(self.vp("ps", "--pid", pid, "--json", quiet=True))
                show(f"process {pid} is on node {row['node']}, and its checksum is {checksum}, as on Linux")
        require(job.returncode == 0, "the program failed")

    def launch(self):
        heading(f"Launch a shot: a shell script that forks {self.workers:,} workers in {self.groups} process groups")
        words = [os.path.relpath(SHOT), str(self.groups), str(WORKERS_A_GROUP)]
        print("  $ vp run", *words, flush=True)
        began = now()
        self.shot = subprocess.Popen([self.program, "run", *words], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                     text=True, start_new_session=True)
        self.job = int(self.shot.stdout.readline())
        for ready in range(1, self.workers + self.groups + 1):
            require(self.shot.stdout.readline() == "up\n", "the shot did not start")
            if ready % (WORKERS_A_GROUP + 1) == 0:
                progress(ready // (WORKERS_A_GROUP + 1) * WORKERS_A_GROUP, self.workers)
        show(f"all running after {(now() - began) * 1000:.0f} ms")
        show(self.vp("ps", "--job", self.job, "--tree"))

    def move(self):
        pids = [row["pid"] for row in self.processes() if row["pid"] != self.job]
        chosen = random.sample(pids, min(1000, len(pids)))
        heading(f"Move {len(chosen):,} of its processes, parents among them, to other nodes. They keep their PIDs")
        began = now()
        answers = self.vp("migrate", "-", input="".join(f"{pid} {random.randint(1, self.nodes)}\n" for pid in chosen))
        took = now() - began
        show(answers, 3)
        outcomes = collections.Counter(line.split()[2] for line in answers.splitlines())
        show(f"... {outcomes['ok']:,} moved in {took * 1000:.0f} ms")

    def kill_a_node(self):
        """It is first cleared of all but workers, so that each has a parent left to collect it."""
        rows = self.processes()
        home = next(row["origin"] for row in rows if row["pid"] == self.job)
        victim = collections.Counter(row["node"] for row in rows if row["node"] != home).most_common(1)[0][0]
        for row in rows:
            if row["node"] == victim and row["command"] != WORKER:
                self.vp("migrate", row["pid"], home, quiet=True)
        doomed = [row["pid"] for row in self.processes() if (row["node"], row["command"]) == (victim, WORKER)]
        heading(f"Kill node {victim}, which runs {len(doomed)} of the workers. Nobody is told")
        began = now()
        self.vp("cluster", "kill", victim)
        while json.loads(self.vp("nodes", "--json", quiet=True))[victim - 1]["state"] != "down":
            require(now() - began < 60, "the node was never declared dead")
            time.sleep(0.1)
        show(f"declared dead after {now() - began:.1f} s")
        show(self.vp("ps", "--job", self.job, "--tree"))
        return len(doomed)

    def press_ctrl_c(self, lost):
        heading("Press Ctrl-C: every worker stops, and every parent collects every status")
        print("  ^C", flush=True)
        pressed = now()
        self.shot.send_signal(signal.SIGINT)
        output = self.shot.communicate()[0]
        took = now() - pressed
        collected = collections.Counter()
        for line in output.splitlines():
            interrupted, failed = map(int, line.split())
            collected.update({"killed by signal INT": interrupted, "killed by node failure": failed})
        for reason, count in collected.items():
            show(f"{count:7,} {reason}")
        show(f"the prompt was back in {took * 1000:.0f} ms, with status {self.shot.returncode}")
        require(list(collected.values()) == [self.workers - lost, lost], "some statuses are wrong or missing")
        require(not self.processes(), "processes are left")

    def clean_up(self):
        """It prints nothing, since a closed output may be why the tour has ended."""
        if self.shot:
            self.shot.kill()
        self.vp("cluster", "down", quiet=True)


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("vp")
    parser.add_argument("--nodes", type=int, default=nodes_that_fit())
    options = parser.parse_args()
    require(options.nodes >= 4, "it needs at least 4 nodes")
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    os.environ.pop("VP_NODE", None)
    demo = Demo(options.vp, options.nodes)
    with tempfile.TemporaryDirectory(prefix="vp-demo-") as folder:
        os.environ["VP_CLUSTER"] = f"{folder}/cluster"
        try:
            demo.start_cluster()
            demo.move_a_real_program()
            demo.launch()
            demo.move()
            demo.press_ctrl_c(lost=demo.kill_a_node())
        except KeyboardInterrupt:
            return 130
        finally:
            demo.clean_up()
    print(f"\nNow try it yourself:\n  {options.vp} cluster up --nodes 8\n  {options.vp} shell\n  {options.vp} cluster down")
    return 0


if __name__ == "__main__":
    sys.exit(main())
