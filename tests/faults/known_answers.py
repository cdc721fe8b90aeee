#!/usr/bin/env python3
"""Runs ordinary scripts under what must be harmless: moves, stop and continue, and killing nodes once they are drained.

Each script in known/ must give what it gave on the calm cluster.
"""
import argparse
import collections
import concurrent.futures
import json
import random
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
from harness import RETRYABLE, Cluster

SCRIPTS = sorted(Path(__file__).resolve().with_name("known").glob("*.sh"))
NUMBERS = "".join(f"{n}\n" for n in range(5000))
NODES, CLIENTS = 8, 8


class Trial:
    """Each of its deeds does one thing, and gives a word for the tally."""

    def __init__(self, cluster, seed):
        self.cluster, self.rng = cluster, random.Random(seed)
        (cluster.files / "numbers").write_text(NUMBERS)
        self.calm = {script: self.answer_of(script, "auto") for script in SCRIPTS}
        assert all(status == 0 and output and not errors for status, output, errors in self.calm.values()), self.calm

    def answer_of(self, script, place):
        done = self.cluster.vp("run", "--place", place, script, input=NUMBERS)
        return done.returncode, done.stdout, done.stderr

    def processes(self):
        done = self.cluster.vp("ps", "--json")
        return [] if done.returncode == RETRYABLE else json.loads(done.stdout)

    def any_node(self):
        return self.rng.randint(1, NODES)

    def run(self):
        script, place = self.rng.choice(SCRIPTS), self.rng.choice(("auto", "random", "here"))
        answer = self.answer_of(script, place)
        if answer != self.calm[script]:
            print(f"{script.name} with --place {place} gave {answer}, not {self.calm[script]}", flush=True)
            return "wrong"
        return "right"

    def move(self):
        rows = self.processes()
        lines = [f"{row['pid']} {self.any_node()}\n" for row in self.rng.sample(rows, min(len(rows), 60))]
        self.cluster.vp("migrate", "-", input="".join(lines))
        return "rounds of moves"

    def stop(self):
        for job in {row["job"] for row in self.processes()}:
            for name in ("STOP", "CONT"):
                again = ("--request-id", self.rng.getrandbits(64))
                while self.cluster.vp("kill", "-s", name, "--job", job, *again).returncode == RETRYABLE:
                    pass
        return "rounds of stops"

    def drain(self):
        node = self.any_node()
        emptied = self.cluster.vp("drain", node).returncode == 0
        if emptied:
            self.cluster.admin("kill", node)
            self.cluster.admin("restart", node)
        self.cluster.vp("undrain", node)
        time.sleep(self.rng.uniform(0.3, 1))
        return "drained and killed" if emptied else "not drained"


def repeat(deed, until):
    tally = collections.Counter()
    while time.monotonic() < until:
        tally[deed()] += 1
    return tally


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--seconds", type=int, default=150)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    options = parser.parse_args()
    cluster = Cluster(NODES)
    try:
        trial = Trial(cluster, options.seed)
        deeds, until = [trial.run] * CLIENTS + [trial.move, trial.stop, trial.drain], time.monotonic() + options.seconds
        with concurrent.futures.ThreadPoolExecutor(len(deeds)) as pool:
            tally = sum(pool.map(lambda deed: repeat(deed, until), deeds), collections.Counter())
        left = cluster.ask("ps")
        dead = [row for row in cluster.ask("cluster", "status") if not row["pid"]]
    finally:
        cluster.down()
    print(f"seed {options.seed}: {dict(tally)}; left over: {left}; daemons that died: {dead}")
    return int(bool(tally["wrong"] or left or dead or not tally["right"] or not tally["drained and killed"]))


if __name__ == "__main__":
    sys.exit(main())
