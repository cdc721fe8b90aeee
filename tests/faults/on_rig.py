#!/usr/bin/env python3
"""The fault campaign on the rig of separate machines, beside careless and hostile neighbours.

The clients are those of campaign.py, and run on the last machine, which no fault strikes. Whole machines lose power,
their link or their data path, and single daemons crash and pause. Meanwhile a file server stalls under its users,
and a second user attacks. The neighbours are not recorded as faults, so they excuse nothing in any check.
"""
import argparse
import contextlib
import dataclasses
import json
import random
import shutil
import signal
import sys
import tempfile
import threading
import time
import traceback
import unittest
from pathlib import Path

import report
from campaign import READY
from client import WITNESS
from history import History, now
from rig_neighbours import Neighbours

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
from harness import ROOT  # noqa: E402
from rig import Rig, log_in  # noqa: E402

SKIPPED = 77
ETCD_MACHINES = (1, 2, 3)
CALM = 10  # Seconds of load after the last fault.


@dataclasses.dataclass
class Size:
    machines: int
    nodes_each: int
    faults: int
    seconds: int
    clients: int
    workers: int
    others: int
    moves: int


SIZES = {
    "short": Size(machines=7, nodes_each=1, faults=8, seconds=60, clients=3, workers=200, others=0, moves=600),
    "default": Size(machines=12, nodes_each=3, faults=45, seconds=240, clients=10, workers=2000, others=8000, moves=3000),
    "farm": Size(machines=40, nodes_each=25, faults=100, seconds=500, clients=12, workers=20000, others=780000, moves=3000),
}


class MachineFaults:
    """Overlapping faults, one at a time on any machine. etcd keeps its majority: campaign.py takes that away."""

    def __init__(self, rig, history, rng):
        self.rig, self.history, self.rng = rig, history, rng
        self.busy, self.threads, self.switch_lock = set(), [], threading.Lock()

    def campaign(self, faults, seconds):
        deck, end = self.rng.sample(list(self.KINDS), len(self.KINDS)), now() + seconds
        deck.append(deck.pop(deck.index(self.rng.choice(("crash", "power loss")))))  # First, while every canary is there.
        for left in range(faults, 0, -1):
            deck = deck or self.rng.sample(list(self.KINDS), len(self.KINDS))
            self._strike(deck.pop())
            time.sleep(max(0, end - now()) / left * self.rng.uniform(0.3, 1.5))
        for thread in self.threads:
            thread.join()

    def _free_machine(self):
        while True:
            taken = set(self.busy)
            if taken.intersection(ETCD_MACHINES):
                taken.update(ETCD_MACHINES)
            if free := [machine for machine in self.rig.machines[:-1] if machine not in taken]:
                return self.rng.choice(free)
            time.sleep(0.2)

    def _strike(self, kind):
        machine = self._free_machine()
        self.busy.add(machine)
        fault, is_whole, shortest, longest = self.KINDS[kind]
        nodes = [node for node in range(1, self.rig.size + 1) if self.rig.machine_of(node) == machine]
        nodes = nodes if is_whole else [self.rng.choice(nodes)]
        etcd = [f"etcd{machine}"] if is_whole and machine in ETCD_MACHINES else []
        seconds = self.rng.uniform(shortest, longest)

        def run():
            start = now()
            try:
                with fault(self, machine if is_whole else nodes[0]):
                    time.sleep(seconds)
            except Exception:
                self.history.add("hang", what=f"the end of a {kind}: {traceback.format_exc()}")
            self.history.add("fault", kind=kind, aim="a machine" if is_whole else "any", start=start, nodes=nodes, etcd=etcd)
            self.busy.remove(machine)
        self.threads.append(threading.Thread(target=run, daemon=True))
        self.threads[-1].start()

    @contextlib.contextmanager
    def _dropped(self, *matches):
        with self.switch_lock:
            for match in matches:
                self.rig.drop(match)
        yield
        with self.switch_lock:
            for match in matches:
                self.rig.pass_again(match)

    def _cut(self, machine, packets=""):
        return self._dropped(f"iifname port{machine} {packets}", f"oifname port{machine} {packets}")

    @contextlib.contextmanager
    def _powerless(self, machine):
        self.rig.power_off(machine)
        yield
        self.rig.power_on(machine)

    @contextlib.contextmanager
    def _between(self, verb, undoing, node):
        self.rig.admin(verb, node)
        yield
        self.rig.admin(undoing, node)

    # Each fault, whether it strikes a whole machine, and its least and greatest length in seconds.
    KINDS = {
        "power loss": (_powerless, True, 0, 9),
        "partition": (_cut, True, 1, 9),
        "one-way partition": (lambda self, machine: self._dropped(f"iifname port{machine}"), True, 1, 9),
        "no TCP": (lambda self, machine: self._cut(machine, "meta l4proto tcp"), True, 3, 15),
        "no large packets": (lambda self, machine: self._cut(machine, "meta length gt 1000"), True, 3, 15),
        "crash": (lambda self, node: self._between("kill", "restart", node), False, 0, 9),
        "short pause": (lambda self, node: self._between("pause", "resume", node), False, 0.2, 1.5),
        "long pause": (lambda self, node: self._between("pause", "resume", node), False, 3, 9),
    }


def start_clients(rig, size, seed):
    """`campaign.py load`, from a copy that the machines can see."""
    shutil.copytree(ROOT / "tests/faults", rig.plain / "tests/faults")
    shutil.copytree(ROOT / "bench", rig.plain / "bench")
    shutil.copy(WITNESS, rig.bin)
    sizes = [f"--{name}={getattr(size, name)}" for name in ("clients", "workers", "others", "moves")]
    return rig.on(rig.machines[-1]).spawn(
        sys.executable, "-B", rig.plain / "tests/faults/campaign.py", "load", rig.plain / "record", f"--home={rig.size}",
        f"--seed={seed}", f"--seconds={size.seconds + CALM}", *sizes, VP=str(rig.bin / "vp"))


def take_censuses(rig, history):
    """The clients' own census sees the daemons of one machine."""
    program = "import campaign, json; print(json.dumps(campaign.quiet_census()))"
    for machine in rig.machines[:-1]:
        taken = rig.on(machine).sh(f"cd {rig.plain}/tests/faults && VP={rig.bin}/vp {sys.executable} -B -c '{program}'")
        if found := json.loads(taken.stdout or "null"):
            history.add("census", name=f"machine {machine}", **found)
        else:
            history.add("hang", what=f"the census of machine {machine}: {taken.stderr}")


def run(options, size):
    history, rng = History(options.folder / "faults.jsonl"), random.Random(options.seed)
    rig = Rig(size.machines, "--scratch", "{plain}/scratch", nodes_each=size.nodes_each, nfs=True,
              settings="client_timeout = 30")  # So that a killed client's job ends within the clients' patience.
    try:
        clients = start_clients(rig, size, options.seed)
        while not (rig.plain / "record" / READY).exists() and clients.poll() is None:
            time.sleep(0.1)
        with Neighbours(rig.on(rig.machines[-1]), history, random.Random(rng.random())):
            MachineFaults(rig, history, rng).campaign(size.faults, size.seconds)
            time.sleep(0 if size.faults else size.seconds)
        if clients.wait() != 0:
            history.add("hang", what="the clients")
        take_censuses(rig, history)
        shutil.copy(rig.plain / "record/history.jsonl", options.folder)
    finally:
        for machine in rig.machines:
            shutil.copytree(rig.folder_of(machine) / "private/logs", options.folder / "logs", dirs_exist_ok=True)
        history.add_logs(options.folder / "logs")
        rig.down()


def main():
    log_in()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("size", choices=SIZES)
    parser.add_argument("--folder", type=Path, help="for the record, the logs and the timeline")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    for field in dataclasses.fields(Size):
        parser.add_argument(f"--{field.name.replace('_', '-')}", type=int)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    chosen = {name: value for name, value in vars(options).items() if name in Size.__annotations__ and value is not None}
    size = dataclasses.replace(SIZES[options.size], **chosen)
    options.folder = options.folder or Path(tempfile.mkdtemp(prefix="vp-record-"))
    options.folder.mkdir(parents=True, exist_ok=True)
    for old in options.folder.glob("*.jsonl"):
        old.unlink()
    print(f"seed {options.seed}, {size}, recording in {options.folder}", flush=True)
    try:
        run(options, size)
    except unittest.SkipTest as reason:
        print(f"skipped: {reason}")
        return SKIPPED
    return report.judge([options.folder], report.unclaimed(size.faults, neighbours=True))


if __name__ == "__main__":
    sys.exit(main())
