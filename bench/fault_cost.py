#!/usr/bin/env python3
"""What one fault costs a whole local cluster of its own, in messages and processor time.

  silent    a node is killed, and nobody is told     restart   the nodes that are down start again
  tenth     a tenth of the nodes are killed at once
  A "+" after a kind pauses one other node across the view, so that the view cannot settle at once.

Messages come from the flight recorders (`vp trace`), which forget: `recorders_full` counts the nodes whose figures
are too low. Processor time is the daemons', less what they used in as long a time just before.
The last line on stdout is one JSON object.
"""
import argparse
import collections
import contextlib
import json
import os
import random
import re
import signal
import sys
import tempfile
import time
from pathlib import Path
from typing import Any

import daemons
from shot import Cluster, Shot, now, require

SHOT_SIZE, GROUPS = 20_000, 300
BEFORE_VERDICT, PAUSE = 2.4, 2.9  # Seconds. The pause spans the verdict on another node, and ends before its own.
AFTERMATH = 1.5  # Seconds for lazy messages and acknowledgements.
LEAST_RECORDER = 1024  # A recorder that has this many events, or twice or four times as many, is full.


class Farm:
    def __init__(self, options: argparse.Namespace) -> None:
        self.cluster, self.rng = Cluster(options.vp, []), random.Random(options.seed)
        seats = [row["node"] for row in self.cluster.ask("nodes") if row["role"] == "coordinator"]
        self.log = next(Path(row["log"]) for row in self.cluster.ask("cluster", "status") if row["node"] == seats[0])
        self.spare = self.rng.sample(sorted(set(self.cluster.nodes) - set(seats)), len(self.cluster.nodes) - len(seats))
        self.down: list[int] = []
        self.shots: list[Shot] = []
        os.environ["VP_NODE"] = str(self.spare.pop())

    def load(self, processes: int) -> None:
        self.cluster.do("balance", "off")
        for left in range(processes, 0, -SHOT_SIZE):
            workers = min(left, SHOT_SIZE)
            self.shots.append(Shot(self.cluster, self.rng, workers, 1 + workers * GROUPS // SHOT_SIZE, self.spare.pop()))
            self.shots[-1].launched()

    def pids(self) -> dict[int, int]:
        return {row["node"]: row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] and row["pid"]}

    def views(self) -> tuple[int, bool]:
        """The latest, and whether it has settled."""
        text = self.log.read_text()
        latest = max(map(int, re.findall(r"view (\d+)", text)))
        return latest, f"view {latest} has settled" in text

    def strike(self, kind: str) -> None:
        if kind == "restart":
            self.cluster.do("cluster", "restart", "--no-wait", *self.down)
            self.down = []
            return
        victims = [self.spare.pop() for _ in range({"silent": 1, "tenth": len(self.cluster.nodes) // 10}[kind])]
        self.cluster.do("cluster", "kill", *victims)
        self.down += victims
        time.sleep(BEFORE_VERDICT)

    def messages(self, seconds: float) -> tuple[collections.Counter[str], int]:
        with tempfile.NamedTemporaryFile("r") as file:
            self.cluster.do("trace", "--last", round(seconds, 2), "--output", file.name)
            events = json.load(file)["traceEvents"]
        messages: collections.Counter[str] = collections.Counter()
        for event in events:
            facts = event.get("args", {})
            if "count" in facts and facts.get("peer", event["tid"]) != event["tid"] and not event["name"].startswith("Recording"):
                messages[event["name"]] += facts["count"]
        kept = collections.Counter(event["tid"] for event in events if event["ph"] == "X")
        return messages, sum(count >= LEAST_RECORDER and count.bit_count() == 1 for count in kept.values())

    def measure(self, fault: str) -> dict[str, Any]:
        pids, view = self.pids(), self.views()[0]
        quiet = processor_times(pids)
        time.sleep(2)
        before = processor_times(pids)
        began, bystander = now(), pids[self.spare.pop()]
        self.strike(fault.rstrip("+"))
        if fault.endswith("+"):
            os.kill(bystander, signal.SIGSTOP)
            time.sleep(PAUSE)
            os.kill(bystander, signal.SIGCONT)
        while (latest := self.views())[0] == view or not latest[1]:
            require(now() < began + 120, f"no view has settled after '{fault}'")
            time.sleep(0.2)
        time.sleep(AFTERMATH)
        after, span = processor_times(pids), now() - began
        extra = sum(after[node] - before[node] - (before[node] - quiet[node]) * span / 2 for node in after)
        messages, full = self.messages(now() - began)
        return {"fault": fault, "views": latest[0] - view, "cpu_s": round(extra, 2), "recorders_full": full,
                "messages_each": round(messages.total() / len(self.cluster.nodes), 1), "commonest": dict(messages.most_common(10))}


def processor_times(pids: dict[int, int]) -> dict[int, float]:
    times = {}
    for node, pid in pids.items():
        with contextlib.suppress(OSError):
            times[node] = sum(int((task / "schedstat").read_text().split()[0]) for task in Path(f"/proc/{pid}/task").iterdir()) / 1e9
    return times


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--vp", default="build/bin/vp")
    parser.add_argument("--nodes", type=int, default=250)
    parser.add_argument("--transport", choices=("auto", "tls"))
    parser.add_argument("--load", type=int, default=800, help="sleeping processes for each node")
    parser.add_argument("--faults", default="silent,restart,silent+,restart+", help="in order")
    parser.add_argument("--seed", type=int, default=1)
    options, results = parser.parse_args(), []
    with daemons.started(options, "--timeout", "300"):
        farm = Farm(options)
        try:
            farm.load(options.load * options.nodes)
            time.sleep(5)
            for fault in options.faults.split(","):
                results.append(farm.measure(fault))
                print(results[-1], file=sys.stderr, flush=True)
        finally:
            for shot in farm.shots:
                shot.process.kill()
    print(json.dumps({"nodes": options.nodes, "load": options.load, "results": results}))


if __name__ == "__main__":
    main()
