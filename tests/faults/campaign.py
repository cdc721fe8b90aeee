#!/usr/bin/env python3
"""Runs clients against a cluster while it fails, records what they see, and holds the record to the promises.

  campaign.py run short|default|farm|largest|soak
                                              on a local cluster of its own
  campaign.py load FOLDER --home NODE         only the clients, on the running cluster that VP_CLUSTER names
  campaign.py harass FOLDER                   only crashes and pauses, of this machine's daemons of that cluster
  campaign.py check FOLDER...                 judges the records in these folders together

A seed fixes the choices, though not the timing. docs/internals/checks.md says more.
"""
import argparse
import dataclasses
import itertools
import json
import os
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
from pathlib import Path

import census
import report
from client import WITNESS, Clients, Mover, OutOfPatience, Run, must, vp
from history import History, now
from memory_watch import MemoryWatch
from nemesis import Nemesis
from neighbour import Neighbours
from workloads import SCRIPTS, Episodes, uneven

PATIENCE = 120  # Seconds after the last fault, by which everything must have finished.
READY = "ready"  # A file beside the record of `load`, which says that faults may begin.
SMALL_JOBS = ("crowd", "crowd", "family", "hoppers", "storm", "pipeline", "detached", "killed_client")


@dataclasses.dataclass
class Size:
    nodes: int
    faults: int
    seconds: int
    clients: int  # Running small jobs, one after another.
    workers: int  # In the shot that is stopped again and again.
    others: int  # In the shots beside it.
    moves: int  # A minute.
    spared: int = 1  # Nodes that no fault strikes. A leak shows only in a daemon that lives long.
    calm: int = 5  # Seconds of load before the first fault, at least.
    neighbours: int = 1  # Hostile users. They need root.
    artists: int = 40  # Each has a shot.


SIZES = {
    "short": Size(nodes=10, faults=20, seconds=60, clients=4, workers=200, others=0, moves=600, neighbours=0),
    "default": Size(nodes=40, faults=120, seconds=180, clients=12, workers=2000, others=8000, moves=3000),
    "farm": Size(nodes=1000, faults=500, seconds=600, clients=12, workers=20000, others=780000, moves=3000, calm=20),
    "largest": Size(nodes=4000, faults=500, seconds=600, clients=12, workers=20000, others=3180000, moves=12000, calm=20, artists=160),
    "soak": Size(nodes=30, faults=600, seconds=1800, clients=8, workers=1000, others=0, moves=3000, spared=10, calm=60),
}


class Load:
    """All the clients, from the canaries' first line to the last job's end."""

    def __init__(self, history, size, seed, home, offer=lambda aim, node: None):
        self.history, self.size, self.home, self.offer, self.rng = history, size, home, offer, random.Random(seed)
        self.clients = Clients(history, [row["node"] for row in json.loads(must("nodes", "--json"))])
        self.stopping, self.threads, self.coordinators = threading.Event(), [], []
        self.finished, self.last_look = set(), now()

    def _guarded(self, work):
        try:
            work()
        except OutOfPatience as what:
            self.history.add("hang", what=str(what))
        except Exception:
            self.history.add("hang", what=f"a client failed: {traceback.format_exc()}")

    def _repeat(self, episode):
        episodes = Episodes(self.clients, self.mover, self.offer, self.stopping, random.Random(self.rng.random()))

        def loop():
            while not self.stopping.wait(0.1):
                episode(episodes)
        self.threads.append(threading.Thread(target=self._guarded, args=[loop], daemon=True))
        self.threads[-1].start()

    def _note_coordinators(self, _):
        start = now()
        status, output, _ = self.clients.call(["nodes", "--json"], self.home)
        if status == 0:
            found = [row["node"] for row in json.loads(output) if row["role"] == "coordinator"]
            if found != self.coordinators:
                self.coordinators[:] = found
                self.history.add("coordinators", nodes=found, after=self.last_look)
            self.last_look = start
        self.stopping.wait(0.4)

    def start(self):
        size, nodes = self.size, len(self.clients.nodes)
        self.canaries = Run(self.clients, self.rng, "canaries", node=self.home, words=[
            "--place", "here", SCRIPTS / "canaries.sh", WITNESS, nodes, max(0.5, nodes / 300)])
        self.clients.deadline = now() + PATIENCE
        self.canaries.until(lambda: len(self.canaries.said["perched"]) == nodes, "a canary on each node")
        self.clients.deadline = float("inf")
        self.mover = Mover(self.clients, random.Random(self.rng.random()), size.moves, self.offer)
        self._repeat(self._note_coordinators)
        for workers in uneven(self.rng, size.others, size.artists - 1, 0.5) if size.others else []:
            self._repeat(lambda jobs, n=max(4, workers): jobs.shot(n, hold=jobs.rng.uniform(60, 300), moved=False))
        self._take_turns(["shot"], size.workers)
        self._take_turns(["pinned_crowd"], self.home)
        self._take_turns(["logged"], self.history.folder)
        for first in range(size.clients):
            turn = 2 * first % len(SMALL_JOBS)
            self._take_turns(SMALL_JOBS[turn:] + SMALL_JOBS[:turn])
        self._guarded(self._await_every_kind)

    def _take_turns(self, kinds, *arguments):
        turns = itertools.cycle(kinds)

        def episode(jobs):
            kind = next(turns)
            getattr(jobs, kind)(*arguments)
            self.finished.add(kind)
        self._repeat(episode)

    def _await_every_kind(self):
        """So each check has cases before the first fault, when nothing is excused."""
        kinds, deadline = {"shot", "pinned_crowd", "logged", *SMALL_JOBS}, now() + PATIENCE
        while not (kinds <= self.finished and "effect" in self.clients.heard):
            if now() > deadline:
                raise OutOfPatience(f"a job of each kind on the calm cluster, where only {self.finished} ended")
            time.sleep(0.1)

    def finish(self):
        self.clients.deadline = now() + PATIENCE
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        self._guarded(self.mover.finish)
        self.canaries.press(signal.SIGTERM)
        self._guarded(self.canaries.finish)


def quiet_census():
    """Housekeeping is lazy, so the cluster has some time to become quiet."""
    deadline = now() + 30
    while not ((found := census.take()) and census.is_quiet(found)) and now() < deadline:
        time.sleep(1)
    return found


def take_census(history, name):
    found = quiet_census()
    history.add("census", name=name, **found) if found else history.add("hang", what="the census")


def run_locally(options, size, history):
    scratch = Path(tempfile.mkdtemp(prefix="vp-faults-"))
    os.environ["VP_CLUSTER"] = str(scratch / "cluster")
    neighbours = Neighbours(history, size.neighbours, options.seed, scratch)
    memory = MemoryWatch(scratch)
    try:
        must("cluster", "up", "--nodes", size.nodes, "--transport", options.transport, "--timeout", 300)
        workers = [row["node"] for row in json.loads(must("nodes", "--json")) if row["role"] != "coordinator"]
        spared = workers[::-1][:size.spared]
        nemesis = Nemesis(history, random.Random(options.seed), spared, scratch / "cluster")
        nemesis.give_false_clocks([node for node in nemesis.nodes[1::max(3, size.nodes // 10)] if node not in spared])
        if options.size == "soak":  # The starting level is that of a daemon that has already worked.
            warm_up = Load(history, size, options.seed + 1, spared[0])
            warm_up.start()
            nemesis.coordinators = warm_up.coordinators
            nemesis.campaign(20, size.calm)
            warm_up.finish()
        take_census(history, "before")
        load = Load(history, size, options.seed, spared[0], nemesis.offer)
        nemesis.coordinators = load.coordinators
        calm_until = now() + size.calm
        load.start()
        time.sleep(max(0, calm_until - now()))
        neighbours.start(nemesis.nodes)
        print(f"{memory.used() / 2**30:.1f} GiB in use before the first fault", flush=True)
        nemesis.campaign(size.faults, size.seconds)
        neighbours.finish()
        load.finish()
        take_census(history, "after soak" if options.size == "soak" else "after")
    except KeyboardInterrupt:
        if memory.ran_short:
            sys.exit("FAILED: the campaign was stopped, since the machine was running out of memory")
        raise
    finally:
        print(f"{memory.most_used() / 2**30:.1f} GiB in use at most", flush=True)
        neighbours.remove_mount()
        shutil.copytree(scratch / "cluster/private/logs", options.folder / "logs", dirs_exist_ok=True)
        history.add_logs(options.folder / "logs")
        if not options.keep:
            vp("cluster", "down")
            shutil.rmtree(scratch)


def only_load(options, size, history):
    take_census(history, "before")
    load = Load(history, size, options.seed, options.home)
    load.start()
    (options.folder / READY).touch()
    print("ready for faults", flush=True)
    time.sleep(size.seconds)
    load.finish()
    take_census(history, "after")


def only_harass(options, size, history):
    nemesis = Nemesis(history, random.Random(options.seed), (), Path(os.environ["VP_CLUSTER"]))
    nemesis.campaign(size.faults, size.seconds, wide=False)


def parse():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    check = commands.add_parser("check")
    check.add_argument("folders", type=Path, nargs="+")
    check.add_argument("--unclaimed", nargs="*", metavar="CHECK", help="those that may have no case",
                       default=[*report.unclaimed(faults=True, neighbours=False), "no_daemon_aborts"])
    run, load, harass = (commands.add_parser(name) for name in ("run", "load", "harass"))
    run.add_argument("size", choices=SIZES)
    run.add_argument("--folder", type=Path, help="for the record, the logs and the timeline")
    run.add_argument("--transport", default="auto", choices=("auto", "tls"))
    run.add_argument("--keep", action="store_true", help="leave the cluster up")
    load.add_argument("--home", type=int, required=True, help="a node that no fault will strike")
    for command, act in ((run, run_locally), (load, only_load), (harass, only_harass)):
        if command is not run:
            command.add_argument("folder", type=Path)
            command.set_defaults(size="default")
        command.set_defaults(act=act)
        command.add_argument("--seed", type=int, default=random.randrange(1 << 30))
        for field in dataclasses.fields(Size):
            command.add_argument(f"--{field.name}", type=int)
    return parser.parse_args()


def main():
    options = parse()
    if options.command == "check":
        return report.judge(options.folders, options.unclaimed)
    for number in (signal.SIGINT, signal.SIGTERM):  # Clean up, and pass no ignored SIGINT to the clients.
        signal.signal(number, signal.default_int_handler)
    chosen = {field.name: getattr(options, field.name) for field in dataclasses.fields(Size)}
    size = dataclasses.replace(SIZES[options.size], **{name: n for name, n in chosen.items() if n is not None})
    options.folder = options.folder or Path(tempfile.mkdtemp(prefix="vp-record-"))
    options.folder.mkdir(parents=True, exist_ok=True)
    path = options.folder / "history.jsonl"
    path.unlink(missing_ok=True)
    print(f"seed {options.seed}, {size}, recording in {options.folder}", flush=True)
    history, load_before = History(path), os.getloadavg()[0]
    options.act(options, size, history)
    print(f"load average {load_before:.0f} before and {os.getloadavg()[0]:.0f} after, on {os.cpu_count()} cores")
    unclaimed = report.unclaimed(size.faults, size.neighbours and os.geteuid() == 0, soak=options.size == "soak")
    return report.judge([options.folder], unclaimed) if options.command == "run" else 0


if __name__ == "__main__":
    sys.exit(main())
