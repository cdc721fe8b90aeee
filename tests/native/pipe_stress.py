#!/usr/bin/env python3
"""Runs short pipelines of real programs under dense moves, stops, pauses and drains, and compares each with plain Linux.

At the first run that is late, the faults cease. If it still does not end, what each of its programs waits for is printed.
"""
import argparse
import collections
import contextlib
import json
import random
import subprocess
import sys
import threading
import time
from pathlib import Path

from program_test import PYTHON, VP, programs_in
from harness import Cluster

TALK = """import hashlib, subprocess, sys
cats = [subprocess.Popen(["cat"], stdin=-1, stdout=-1) for _ in range(3)]
for i in range(int(sys.argv[1])):
    cat = cats[i % 3]
    cat.stdin.write(b"%d\\n" % i), cat.stdin.flush()
    assert int(cat.stdout.readline()) == i
for cat in cats: print(hashlib.md5(cat.communicate(open("big", "rb").read(int(sys.argv[2])))[0]).hexdigest())"""
RELAY = """import os, select
os.set_blocking(0, False), os.set_blocking(1, False)
while select.select([0], [], []):
    try: data = os.read(0, 200000)
    except BlockingIOError: continue
    if not data: break
    while data and select.select([], [1], []):
        try: data = data[os.write(1, data):]
        except BlockingIOError: pass"""
LOOP = '{ sleep 1; while read -r n; do echo "$n" || exit; done; }'  # By then it has often been moved.
SCRIPTS = {
    "talk": f"{PYTHON} -c '{TALK}' 300 9000",
    "communicate": f"{PYTHON} -c '{TALK}' 9 2000000",
    "loop": f"seq 2000 | {LOOP} | sort -n | cksum",
    "halves": f"{{ seq 1000 & seq 1001 2000 | {LOOP} & wait; }} | sort -n | cksum",
    "turns": "seq 30000 | { exec 4<&0; for i in 1 2 3 4; do for k in {1..200}; do read -r n; done; echo $n; "
             "head -c 9999 <&4 & wait; done; cat; } | cksum",
    "chain": "cat big | gzip -1 | gunzip | dd bs=777 status=none | cksum",
    "relay": f"cat big | {PYTHON} -c '{RELAY}' | cksum",
    "head": "{ yes abc; true; } | head -n 300000 | cksum",
}


class Stress:
    def __init__(self, cluster, options):
        self.cluster, self.options = cluster, options
        self.counts, self.times, self.failures = collections.Counter(), collections.defaultdict(list), []
        self.over = threading.Event()

    def any_node(self, first=1):
        return random.randint(first, self.cluster.size)

    def move(self):
        rows = [row for row in json.loads(self.cluster.vp("ps", "--json", node=1).stdout or "[]") if row["pid"] != 1]
        moves = "".join(f"{row['pid']} {self.any_node()}\n" for row in random.sample(rows, min(6, len(rows))))
        self.counts["moves"] += self.cluster.vp("migrate", "-", input=moves, node=1).stdout.count("ok")
        if rows and random.random() < 0.1:
            job = random.choice(rows)["job"]
            self.cluster.vp("kill", "-s", "STOP", "--job", job, node=1)
            while self.cluster.vp("kill", "-s", "CONT", "--job", job, node=1).returncode == 75:
                time.sleep(0.1)
        time.sleep(random.random() / 10)

    def upset(self):
        time.sleep(random.random())
        node, kind = self.any_node(2), random.choice(["pauses"] * 6 + ["drains"] * 2 + ["crashes"] * self.options.crashes)
        self.counts[kind] += 1
        if kind == "pauses":
            self.cluster.admin("pause", node)
            time.sleep(random.random() / 3)
            self.cluster.admin("resume", node)
        elif kind == "crashes" or self.cluster.vp("drain", "--timeout", 4, node, node=1).returncode == 0:
            self.cluster.admin("kill", node)
            self.cluster.admin("restart", node)
        else:
            self.cluster.vp("undrain", node, node=1)

    def describe_stall(self):
        lines = [self.cluster.must("ps", node=1)]
        for pid in programs_in(self.cluster.files, ""):
            process = Path(f"/proc/{pid}")
            with contextlib.suppress(OSError):
                facts = [(process / name).read_text().strip()[:40] for name in ("comm", "wchan", "syscall")]
                lines.append(f"{pid} {facts} " + " ".join(f"{fd.name}={fd.readlink()}" for fd in (process / "fd").iterdir()))
        return "\n".join(lines)

    def run_one(self, expected):
        name, began = random.choice(list(expected)), time.monotonic()
        client = subprocess.Popen([VP, "run", "--place", "random", "bash", "-o", "pipefail", "-c", SCRIPTS[name]],
                                  cwd=self.cluster.files, env=self.cluster.environment(1), text=True,
                                  stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=subprocess.PIPE)
        for verdict in ("is late", "hangs"):
            with contextlib.suppress(subprocess.TimeoutExpired):
                output, errors = client.communicate(timeout=self.options.patience)
                break
            self.over.set()
            self.failures.append(f"{name} {verdict}")
        else:
            self.failures.append(self.describe_stall())
            return client.kill()
        self.times[name].append(time.monotonic() - began)
        is_excused = self.options.crashes and "node failure" in errors
        if (client.returncode, output) != (0, expected[name]) and not is_excused:
            self.failures.append(f"{name} gave {client.returncode}: {output!r} {errors!r}")

    def repeat(self, step, *arguments):
        try:
            while not self.over.is_set():
                step(*arguments)
        except Exception as error:
            self.failures.append(repr(error))
            self.over.set()

    def run(self):
        (self.cluster.files / "big").write_text("".join(f"{n}\n" for n in range(400000)))
        expected = {name: subprocess.check_output(["bash", "-c", SCRIPTS[name]], cwd=self.cluster.files, text=True)
                    for name in self.options.only or SCRIPTS}
        steps = [(self.move,), (self.upset,)] + [(self.run_one, expected)] * self.options.jobs
        threads = [threading.Thread(target=self.repeat, args=step) for step in steps]
        for thread in threads:
            thread.start()
        self.over.wait(self.options.seconds)
        self.over.set()
        for thread in threads:
            thread.join()
        for name, times in sorted(self.times.items()):
            print(f"{name}: {len(times)} runs, median {sorted(times)[len(times) // 2]:.1f} s, longest {max(times):.1f} s")
        print(dict(self.counts), *self.failures, sep="\n")
        return not self.failures


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=float, default=300)
    parser.add_argument("--jobs", type=int, default=5, help="how many run at once")
    parser.add_argument("--patience", type=float, default=45, help="seconds after which a run is late")
    parser.add_argument("--crashes", action="store_true", help="also kill nodes that have not been drained")
    parser.add_argument("--only", nargs="+", choices=SCRIPTS)
    options = parser.parse_args()
    cluster = Cluster(4)
    try:
        return 0 if Stress(cluster, options).run() else 1
    finally:
        cluster.down()


if __name__ == "__main__":
    sys.exit(main())
