#!/usr/bin/env python3
"""Runs every benchmark behind journal/full-benchmark.md, and keeps the latest figures of each in results.json.

At full size it wants 32 cores, 64 GiB and a machine that is doing nothing else.
The rates, the frames and the peers need root.
"""
import argparse
import json
import os
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).parent
RESULTS = HERE / "results.json"

# The options of main_job.py that differ from the main job's.
OURS = {
    "main": {},
    "random": {"place": "random", "trials": 100},
    "tls": {"transport": "tls", "trials": 100},
    "fast-moves": {"moves": 30000, "trials": 100},
    **{f"fault/{how}": {"mode": "fault", "fault": how, "trials": 5} for how in ("kill", "pause", "partition")},
    "big-group": {"mode": "big-group", "trials": 30},
    "churn": {"mode": "throughput", "others": 0, "trials": 30},
    "churn/random": {"mode": "throughput", "place": "random", "others": 0, "trials": 30},
    "shapes": {"mode": "shapes", "others": 0, "trials": 15},
    **{f"small-signals/{n}": {"mode": "small-signals", "nodes": n, "others": 0, "trials": 20} for n in (10, 1000)},
    "flood": {"mode": "flood", "workers": 50000, "others": 0},
    "moves": {"mode": "moves", "moves": 30000, "trials": 1000},
    "memory": {"mode": "memory", "trials": 20},
    "together": {"mode": "together", "trials": 5},
    "lopsided": {"mode": "lopsided", "nodes": 100, "workers": 10000, "others": 0},
    **{f"nodes/{n}": {"nodes": n, "others": 0, "trials": 15} for n in (10, 30, 100, 300, 1000)},
    # A job may have 200,000 processes, and one worker in ten has a child.
    **{f"workers/{n}": {"workers": n, "others": 0, "trials": 15} for n in (1000, 5000, 20000, 60000, 180000)},
    **{f"move-rate/{n}": {"moves": n, "others": 0, "trials": 15} for n in (0, 3000, 10000, 30000, 100000)},
}
RATES, FRAMES, WRANGLING = "rates", "frames", "wrangling"
PEERS = {
    "peers/erlang": ["run_erlang.py", "--churn-seconds", "1", "--nodes", "600"],
    "peers/bash": ["run_shell.py"],
    "peers/slurm": ["run_slurm.py"],
}


def command_for(name, vp, quick):
    if name == RATES:
        return ["bench/rates.py", "--vp", vp]
    if name == FRAMES:
        small = ["--frames", "1000", "--queued", "1000", "--runs", "1"] if quick else []
        return ["bench/frames.py", "--bin", str(Path(vp).parent), *small]
    if name == WRANGLING:
        return ["bench/wrangling.py", "--bin", str(Path(vp).parent), *(["--frames", "200"] if quick else [])]
    if name in PEERS:
        small = ["--workers", "1000", "--groups", "15", "--nodes", "8", "--runs", "1"] if quick else []
        return [f"bench/peers/{PEERS[name][0]}", *PEERS[name][1:], *small]
    options = {"nodes": 1000} | OURS[name]
    if quick:
        options |= {"nodes": max(5, options["nodes"] // 25), "workers": options.get("workers", 20000) // 20,
                    "groups": 15, "others": options.get("others", 780000) // 100, "trials": 3}
    return ["bench/main_job.py", "--vp", vp, *(word for key, value in options.items() for word in (f"--{key}", str(value)))]


def run(command):
    print(*command, file=sys.stderr, flush=True)
    done = subprocess.run(command, cwd=HERE.parent, stdout=subprocess.PIPE, text=True)
    commit = subprocess.run(["git", "describe", "--always", "--exclude=*"], cwd=HERE, capture_output=True, text=True)
    figures = json.loads(done.stdout.splitlines()[-1]) if done.returncode == 0 else {"failed": done.returncode}
    print(json.dumps(figures), flush=True)
    return figures | {"command": " ".join(command), "commit": commit.stdout.strip(), "cores": os.cpu_count(),
                      "date": time.strftime("%F")}


def main():
    parser = argparse.ArgumentParser(description=__doc__, epilog="runs: " + " ".join([*OURS, RATES, FRAMES, WRANGLING, *PEERS]))
    parser.add_argument("--vp", default="build/bin/vp", help="from the top of the project")
    parser.add_argument("--only", nargs="+", metavar="RUN", help="such as 'main', 'nodes' or 'nodes/100'")
    parser.add_argument("--quick", action="store_true", help="a few minutes at a small size, for any machine")
    parser.add_argument("--results", type=Path, help="default: results.json, but --quick only prints its figures")
    options = parser.parse_args()
    path = options.results or (Path(os.devnull) if options.quick else RESULTS)
    names = [name for name in [*OURS, RATES, FRAMES, WRANGLING, *PEERS] if not options.only or {name, name.split("/")[0]} & set(options.only)]
    if not names:
        parser.error("there is no such run")
    results = json.loads(path.read_text()) if path.is_file() else {}
    for name in names:
        results[name] = run(command_for(name, options.vp, options.quick))
        lines = (f"{json.dumps(key)}: {json.dumps(value)}" for key, value in results.items())
        path.write_text("{\n" + ",\n".join(lines) + "\n}\n")
    failed = [name for name in names if "failed" in results[name]]
    return f"FAILED: {' '.join(failed)}" if failed else 0


if __name__ == "__main__":
    sys.exit(main())
