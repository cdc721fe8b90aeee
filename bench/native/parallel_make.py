#!/usr/bin/env python3
"""`make -j` of part of this project: beside plain Linux on the same cores, and on a rig of machines with cores of their own."""
import argparse
import os
import re
import resource
import shutil
import statistics
import subprocess
import sys
import time
from pathlib import Path

PROJECT = Path(__file__).resolve().parents[2]
sys.path.append(str(PROJECT / "tests/e2e"))
from harness import eventually  # noqa: E402
from rig import Rig  # noqa: E402

# The sources that each tree compiles, and how. A file of the first takes seconds, and one of the second about 50 ms.
TREES = {
    "c++": (("src/base", "src/link", "src/membership", "src/vproc", "src/streams", "src/jobs"), "*.cc",
            "c++ -std=c++20 -O2 -Isrc"),
    "tiny": (("tests/native/programs",), "*.c", "cc -O1 -D_GNU_SOURCE"),
}


class PinnedRig(Rig):
    """All that runs on a machine is bound to that machine's processors."""

    def __init__(self, processors, *plan_options, **options):
        self.processors = processors
        super().__init__(len(processors), *plan_options, **options)

    def _command(self, words, node=None, user=None, directory=None):
        own = ",".join(map(str, self.processors[self._machine_for(node) - 1]))
        return super()._command(["taskset", "-c", own, *words], node, user, directory)

    def daemons(self):
        return [row["pid"] for machine in self.machines for row in self.on(machine).ask("cluster", "status")
                if row["node"] and row["pid"] and self.machine_of(row["node"]) == machine]


def plant(folder, tree, count):
    """Writes a Makefile for `count` objects. If the tree has fewer sources, it compiles some more than once."""
    parts, pattern, compiler = TREES[tree]
    for part in ("src", "tests/native/programs"):
        shutil.copytree(PROJECT / part, folder / part, dirs_exist_ok=True)
    sources = sorted(path.relative_to(folder) for part in parts for path in (folder / part).rglob(pattern))
    rules = [f"out/{k}.o: {sources[k % len(sources)]}\n\t@{compiler} -c $< -o $@\n" for k in range(count)]
    objects = " ".join(f"out/{k}.o" for k in range(count))
    (folder / "Makefile").write_text(f"out/all.a: {objects}\n\t@ar rc $@ $^\n" + "".join(rules))


def daemons_time(daemons):
    """Agents are counted to their daemon once they have ended. Programs are not."""
    def is_alone(pid):
        return not any(path.read_text() for path in Path(f"/proc/{pid}/task").glob("*/children"))
    eventually(lambda: all(map(is_alone, daemons)), "the agents to end")
    ticks = (Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()[11:15] for pid in daemons)
    return sum(int(count) for counts in ticks for count in counts) / os.sysconf("SC_CLK_TCK")


def children_time():
    return sum(resource.getrusage(resource.RUSAGE_CHILDREN)[:2])


def hosted(jobs):
    return f"vp run bash -c 'make -j {jobs} && times >out/times'"


def plain(jobs):
    return f"nice -n 10 make -j {jobs}"  # As a job's programs are.


def programs_time(rig):
    report = rig.files / "out/times"
    parts = re.findall(r"(\d+)m([\d.]+)s", report.read_text()) if report.exists() else []
    return sum(60 * int(minutes) + float(seconds) for minutes, seconds in parts)


def build(rig, command, archives):
    """Gives the seconds and the processor's seconds. Every build must make the same archive."""
    shutil.rmtree(rig.files / "out", ignore_errors=True)
    (rig.files / "out").mkdir()
    daemons = rig.daemons() if command.startswith("vp") else []
    used, began = daemons_time(daemons) + children_time(), time.monotonic()
    rig.sh(command, timeout=None, check=True, capture_output=False, stdin=subprocess.DEVNULL)
    seconds = time.monotonic() - began
    used = daemons_time(daemons) + children_time() + programs_time(rig) - used
    archives.add((rig.files / "out/all.a").read_bytes())
    if len(archives) > 1:
        sys.exit(f"{command} made a different archive")
    return seconds, used


def compare(rig, options, tree, count, commands, archives):
    """They take turns, so that all meet the same background load."""
    plant(rig.files, tree, count)
    runs = [[build(rig, command, archives) for command in commands.values()] for _ in range(options.rounds)]
    return {name: [statistics.median(column) for column in zip(*results)] for name, results in zip(commands, zip(*runs))}


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--machines", type=int, default=8, help="1 leaves out the rig of several")
    parser.add_argument("--cores", type=int, default=4, help="of each machine")
    parser.add_argument("--files", type=int, nargs=2, default=(192, 1000), metavar=("C++", "TINY"), help="0 leaves one out")
    parser.add_argument("--rounds", type=int, default=3)
    options = parser.parse_args()
    available, machines, cores = sorted(os.sched_getaffinity(0)), options.machines, options.cores
    if machines * cores > len(available):
        parser.error(f"that takes {machines * cores} processors, and there are {len(available)}")
    processors = [available[k * cores:(k + 1) * cores] for k in range(machines)]
    everywhere = ",".join(map(str, available[:machines * cores]))
    farms = [(processors[:1], {"Linux, 1 machine": plain(cores), "vp, 1 machine": hosted(cores)})]
    if machines > 1:
        farms.append((processors, {f"Linux, {machines * cores} cores": f"taskset -c {everywhere} {plain(machines * cores)}",
                                   f"vp, {machines} machines": hosted(machines * cores)}))
    trees = {tree: count for tree, count in zip(TREES, options.files) if count > 0}
    results, archives = {tree: {} for tree in trees}, {tree: set() for tree in trees}
    print(f"load {os.getloadavg()[0]:.0f} on {len(available)} processors; machines of {cores} cores", flush=True)
    for own, commands in farms:
        rig = PinnedRig(own)
        try:
            for tree, count in trees.items():
                results[tree] |= compare(rig, options, tree, count, commands, archives[tree])
        finally:
            rig.down()
    for tree, rows in results.items():
        print(f"\n{f'{trees[tree]} {tree} files':<20}{'seconds':>9}{'to Linux':>10}{'speed-up':>10}{'CPU s':>9}{'to Linux':>10}")
        figures = list(rows.values())
        for k, (name, (seconds, used)) in enumerate(rows.items()):
            linux, alone = figures[k - k % 2], figures[k % 2]
            print(f"{name:<20}{seconds:>9.2f}{seconds / linux[0]:>10.2f}{alone[0] / seconds:>10.2f}{used:>9.1f}"
                  f"{used / linux[1]:>10.2f}")


if __name__ == "__main__":
    main()
