#!/usr/bin/env python3
"""examples/autoscaler takes a tag from no machines to many and back, again and again, under one running shot.

The machines are the rig's, and all start from the same joiner's folder. At each peak a tenth of them lose their power.
The cloud is a mock: a machine runs while a file has its name. Every frame must be rendered, no two living nodes may
have one number, and the farm must end with the nodes that it began with.
"""
import argparse
import collections
import math
import random
import shutil
import signal
import subprocess
import sys
import time
import unittest
from pathlib import Path

sys.path.insert(0, str(Path(__file__).resolve().parents[1] / "e2e"))
from harness import ROOT  # noqa: E402
from rig import Rig, address, log_in  # noqa: E402

OWN_MACHINES, CORES, FRAMES_EACH, PATIENCE, SKIPPED = 3, 4, 2, 300, 77
FRAME = """#!/bin/sh
until [ -e "go-$1" ]; do sleep 1; done
echo "$1.$2" >"out/$1.$2.$$" && mv "out/$1.$2.$$" "out/$1.$2"
"""
SHOT = """for wave in $(seq {waves}); do
    until [ -e begin-$wave ]; do sleep 0.2; done
    frames=
    for frame in $(seq {frames}); do need -t cloud -c {cores} --retry 3 ./frame $wave $frame & frames="$frames $!"; done
    for frame in $frames; do wait $frame || exit; done
done"""
Rental = collections.namedtuple("Rental", "receipt machine folder daemon")


class Cloud:
    """Starts and ends machines as the files in `orders` come and go."""

    def __init__(self, rig, most):
        self.rig, self.orders = rig, rig.plain / "orders"
        self.orders.mkdir()
        self.running, self.reclaimed, self.started = {}, set(), 0
        # A name seldom gets the address that it had before.
        self.addresses = collections.deque(range(OWN_MACHINES + 1, OWN_MACHINES + most + 8))
        # The kernel's table of the neighbours that it has learnt is too small for all these machines together.
        self.neighbours = rig.root / "neighbours"
        self.neighbours.write_text("".join(f"neighbour replace {address(each)} lladdr 02:00:00:00:00:{each:02x} dev eth0\n"
                                           for each in (*rig.machines, *self.addresses)))
        for machine in rig.machines:
            rig.spaces[machine].sh(f"ip -batch {self.neighbours}")

    def obey(self):
        ordered = {name: receipt for receipt in (path.name for path in self.orders.iterdir()) for name in [receipt.split()[0]]}
        for name, rental in list(self.running.items()):
            if ordered.get(name) != rental.receipt:
                assert rental.daemon.wait(30) == 0, f"{name} was given back, and its daemon gave {rental.daemon.returncode}"
                self.power_off(name)
        for name, receipt in ordered.items():
            if name not in self.running and receipt not in self.reclaimed:
                self.power_on(name, receipt)

    def power_on(self, name, receipt):
        machine, self.started = self.addresses.popleft(), self.started + 1
        folder = shutil.copytree(self.rig.plain / "joiner", self.rig.root / f"rented-{self.started}")
        self.rig._build(machine)
        space = self.rig.spaces[machine]
        space.sh(f"hostname {name}; ip -batch {self.neighbours}")
        with open(folder / "log", "w") as log:
            daemon = subprocess.Popen([*space.enter(), self.rig.bin / "vpd", "--config", folder / "private/node-1.toml"], stderr=log)
        self.running[name] = Rental(receipt, machine, folder, daemon)

    def power_off(self, name):
        rental = self.running.pop(name)
        self.rig.power_off(rental.machine)
        rental.daemon.wait()
        self.addresses.append(rental.machine)

    def reclaim(self, name):
        self.reclaimed.add(self.running[name].receipt)
        self.power_off(name)

    def numbers(self):
        """As each running daemon has announced its own."""
        return {name: int(path.name) for name, rental in self.running.items() for path in rental.folder.glob("nodes/[0-9]*")
                if path.name.isdigit()}


def run(options, rig):
    rng, cloud = random.Random(options.seed), Cloud(rig, options.machines)
    at_start = {row["node"]: row["machine"] for row in rig.ask("nodes")}

    def await_farm(what, is_so):
        deadline = time.monotonic() + PATIENCE
        while True:
            cloud.obey()
            numbers = [*at_start, *cloud.numbers().values()]
            assert len(set(numbers)) == len(numbers), f"two daemons have one number: {cloud.numbers()}"
            assert scaler.poll() is None, "the autoscaler has ended"
            rows = rig.ask("nodes")
            if is_so([row for row in rows if row["node"] not in at_start]):
                return
            assert time.monotonic() < deadline, f"gave up waiting for {what}: {rows}"
            time.sleep(0.5)

    def all_work(rented):
        working = {row["machine"]: row["node"] for row in rented if row["state"] == "up" and row["cores_held"] == CORES}
        return len(rented) == len(working) == options.machines and working == cloud.numbers()

    (rig.files / "out").mkdir()
    (rig.files / "frame").write_text(FRAME)
    (rig.files / "frame").chmod(0o755)
    autoscaler = shutil.copy(ROOT / "examples/autoscaler", rig.bin)
    scaler = rig.spawn(autoscaler, "--tag", "cloud", "--cores", CORES, "--most", options.machines, "--every", 1,
                       "--start", """sh -c ': >"orders/$0 $(date +%s%N)"'""", "--stop", """sh -c 'rm -f "orders/$0 "*'""")
    try:
        await_farm("the tag to be expected", lambda _: rig.ask("tag"))
        frames = options.machines * FRAMES_EACH
        job = int(rig.must("run", "-d", "-c", SHOT.format(waves=options.waves, frames=frames, cores=CORES)))
        for wave in range(1, options.waves + 1):
            times = [time.monotonic()]
            (rig.files / f"begin-{wave}").touch()
            await_farm("every machine to work", all_work)
            times.append(time.monotonic())
            for name in rng.sample(sorted(cloud.running), math.ceil(options.machines / 10)):
                cloud.reclaim(name)
            await_farm("the reclaimed machines to be replaced", all_work)
            times.append(time.monotonic())
            (rig.files / f"go-{wave}").touch()
            await_farm("every machine to be given back", lambda rented: not rented and not any(cloud.orders.iterdir()) and not cloud.running)
            times.append(time.monotonic())
            up, replaced, down = (later - earlier for earlier, later in zip(times, times[1:]))
            print(f"wave {wave}: all at work in {up:.0f} s, replaced in {replaced:.0f} s, all given back in {down:.0f} s", flush=True)
    finally:
        scaler.terminate()
        scaler.wait()

    rig.must("wait", job)
    wanted = {f"{wave}.{frame}" for wave in range(1, options.waves + 1) for frame in range(1, frames + 1)}
    assert {path.name: path.read_text() for path in (rig.files / "out").iterdir()} == {name: name + "\n" for name in wanted}
    assert {row["node"]: row["machine"] for row in rig.ask("nodes") if row["state"] == "up"} == at_start
    assert len(rig.ask("nodes")) == len(at_start) and 'vproc_nodes{state="down"} 0\n' in rig.must("metrics")
    logs = [*rig.root.glob("rented-*/log"), *rig.root.glob("farm/*/private/logs/node-*.log")]
    assert not [log for log in logs if "crashed with" in log.read_text()]
    print(f"{len(wanted)} frames were rendered on {cloud.started} machines, of which {len(cloud.reclaimed)} were reclaimed")


def main():
    log_in()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--machines", type=int, default=100, choices=range(1, 241), metavar="1-240")
    parser.add_argument("--waves", type=int, default=3)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"seed {options.seed}", flush=True)
    try:
        rig = Rig(OWN_MACHINES, "--cores", CORES, "--memory", "4G", "--joiner", "{plain}/joiner", "--transient", "joiner",
                  "--tag", "joiner=cloud", "--leave-after-idle", 5)
    except unittest.SkipTest as reason:
        print(f"skipped: {reason}")
        return SKIPPED
    try:
        run(options, rig)
    finally:
        rig.down()
    return 0


if __name__ == "__main__":
    sys.exit(main())
