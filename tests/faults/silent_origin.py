#!/usr/bin/env python3
"""Pauses the origin of 50,000 processes, and times signals to those that live elsewhere, up to their parents' wait.

Each must take under a second: just after the pause, once the origin is a suspect, and across its verdict.
"""
import argparse
import os
import random
import signal
import sys
import threading
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
from harness import Cluster, eventually

HOME, ORIGIN, GROUPS, SIZE = 1, 2, 50, 1000
MOMENTS = (0, 0.5, 1.5, 2.5, 3.5, 4, 4.5)  # Seconds after the pause.
LIMIT = 1.0


def trial(cluster, rng):
    """For each moment and kind of target, the seconds from starting `vp kill` to the last reachable exit's report."""
    job = cluster.start("run", Path(__file__).resolve().with_name("scripts") / "one_origin.sh", ORIGIN, GROUPS, SIZE, node=HOME)
    job_id, collected, killers, rounds = int(job.line()), {}, [], []
    for _ in range(GROUPS):
        job.expect("ready\n")
    rows = [row for row in cluster.ask("ps", "--job", job_id) if row["command"].startswith("sleep")]
    assert len(rows) == GROUPS * SIZE and {row["origin"] for row in rows} == {ORIGIN}
    groups = rng.sample(sorted({row["pgid"] for row in rows}), 2 * len(MOMENTS))
    reachable = {group: [row["pid"] for row in rows if row["pgid"] == group and row["node"] != ORIGIN] for group in groups}

    def listen():
        for line in open(job.fd, closefd=False):
            if line.endswith("killed by signal TERM\n"):
                collected[int(line.split()[0])] = time.monotonic()
    threading.Thread(target=listen, daemon=True).start()

    daemon = next(row["pid"] for row in cluster.ask("cluster", "status") if row["node"] == ORIGIN)
    os.kill(daemon, signal.SIGSTOP)
    paused = time.monotonic()
    for moment in MOMENTS:
        time.sleep(max(0, paused + moment - time.monotonic()))
        group, singles = groups.pop(), rng.sample(reachable[groups.pop()], 3)
        for kind, target, pids in [("group", -group, reachable[group])] + [("process", pid, [pid]) for pid in singles]:
            rounds.append((moment, kind, time.monotonic(), pids))
            killers.append(cluster.start("kill", "--", target, node=rng.randint(ORIGIN + 1, cluster.size)))
    assert [killer.status() for killer in killers] == [0] * len(killers)
    eventually(lambda: all(pid in collected for *_, pids in rounds for pid in pids), "the exits")
    cluster.admin("restart", ORIGIN)
    cluster.must("kill", "-s", "KILL", "--job", job_id)
    job.status()
    for client in killers:
        client.close()
    return [(moment, kind, max(map(collected.get, pids)) - start) for moment, kind, start, pids in rounds]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=100)
    parser.add_argument("--trials", type=int, default=3)
    parser.add_argument("--transport", default="auto", choices=("auto", "tls"))
    options, results = parser.parse_args(), []
    cluster = Cluster(options.nodes, "--transport", options.transport)
    try:
        cluster.must("balance", "off")
        for seed in range(options.trials):
            cluster.await_all_up()
            results += trial(cluster, random.Random(seed))
    finally:
        cluster.down()
    for moment in MOMENTS:
        worst = {kind: max(seconds for *key, seconds in results if key == [moment, kind]) for kind in ("process", "group")}
        print(f"{moment:3} s after the pause: worst {worst['process']:.3f} s for a process, {worst['group']:.3f} s for a group")
    print(f"load average {os.getloadavg()[0]:.0f} on {os.cpu_count()} cores")
    return int(any(seconds >= LIMIT for *_, seconds in results))


if __name__ == "__main__":
    sys.exit(main())
