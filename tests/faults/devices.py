#!/usr/bin/env python3
"""Frames compete for mock GPUs on the rig while its machines fail, and a wrangler keeps changing their jobs' settings.

A mock GPU is a file in its machine's /run. A frame locks it, as a driver in exclusive mode would, and so does a helper that
outlives the frame. So it is the machine's kernel that finds a device held twice. The faults are those of on_rig.py.
"""
import argparse
import concurrent.futures
import random
import signal
import sys
import tempfile
import time
import unittest
from pathlib import Path

from history import History, load
from on_rig import SKIPPED, MachineFaults, Rig, log_in

NODES_EACH, GPUS_EACH, PATIENCE = 2, 2, 120
FRAME = """#!/bin/bash
[ "$VP_GPU" = "$CUDA_VISIBLE_DEVICES" ] && [ "$(wc -w <<<"${VP_GPU//,/ }")" = "$1" ] || echo "wrong: given '$VP_GPU' for $1"
for gpu in ${VP_GPU//,/ }; do
    exec {lock}>"/run/mock-gpu-$HOSTNAME-$gpu"
    flock -n -E 9 $lock
    case $? in 0) echo held ;; 9) echo "wrong: gpu $gpu of $HOSTNAME is held twice" ;; esac
done
if ((RANDOM % 4 == 0)); then setsid sleep 1.5 >/dev/null 2>&1 & fi
sleep 0.$((RANDOM % 7 + 3))
"""
# Each is a number of GPUs, and other options.
SHOTS = ((1, "--retry 9"), (2, "--retry 9"), (1, "--evict TERM:0.2 --retry 9"), (2, "--evict WINCH:0.1"), (1, ""))


def steer_until(rig, jobs, rng, is_over):
    """Gives each job's priority and limit, unless the last change failed and so may or may not have been made."""
    known = {}
    while not is_over():
        job = rng.choice(jobs)
        field, value = rng.choice((("priority", rng.choice((-5, 0, 0, 50))), ("cores_limit", rng.choice((0, 4, 8, 100)))))
        words = ("priority", job, value) if field == "priority" else ("limit", job, "--cores", value)
        known.pop((job, field), None)
        if rig.vp(*words).returncode == 0:
            known[job, field] = value
        time.sleep(rng.uniform(0, 1))
    return known


def run(options, rig, folder):
    rng, home = random.Random(options.seed), rig.on(rig.machines[-1])
    (rig.plain / "frame").write_text(FRAME)
    (rig.plain / "frame").chmod(0o755)
    jobs = []
    for number, (gpus, more) in enumerate(SHOTS):
        lane = f"until [ -e {rig.plain}/stop ]; do need -r gpu={gpus} {more} {rig.plain}/frame {gpus}; done"
        script = f"for i in $(seq {rig.size}); do {lane} & done; wait"
        jobs.append(int(home.must("run", "--place", "here", "-d", "-o", rig.plain / f"shot-{number}.log", "-c", script, node=rig.size)))
    history = History(folder / "faults.jsonl")
    with concurrent.futures.ThreadPoolExecutor() as beside:
        faults = beside.submit(MachineFaults(rig, history, random.Random(rng.random())).campaign, options.faults, options.seconds)
        known = steer_until(home, jobs, rng, faults.done)
        faults.result()
    home.await_all_up()
    wrong = [f"job {job} has lost its {field} of {value}" for (job, field), value in known.items() if home.job(job)[field] != value]

    (rig.plain / "stop").touch()
    for job in jobs:
        home.vp("limit", job, "--cores", "none")
        home.vp("wait", job, timeout=PATIENCE)
    (rig.plain / "met").mkdir()
    meet = f"touch {rig.plain}/met/$1; until [ $(ls {rig.plain}/met | wc -l) = {rig.size} ]; do sleep 0.5; done"
    # It ends only if every device can be had at once.
    home.must("run", "-c", f"meet() {{ {meet}; }}; for i in $(seq {rig.size}); do need -r gpu={GPUS_EACH} meet $i & done; wait", timeout=PATIENCE)

    for machine in rig.machines:
        history.add_logs(rig.folder_of(machine) / "private/logs")
    events = load(folder / "faults.jsonl")
    lines = [line for log in rig.plain.glob("shot-*.log") for line in log.read_text().splitlines()]
    wrong += [line for line in lines if line.startswith("wrong")]
    wrong += [str(event) for event in events if event["event"] == "hang" or event.get("last_words")]
    if lines.count("held") < options.seconds:
        wrong.append("hardly any frame ran")
    print(f"{lines.count('held')} holdings of a device, {sum(event['event'] == 'fault' for event in events)} faults")
    return wrong


def main():
    log_in()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--machines", type=int, default=6)
    parser.add_argument("--faults", type=int, default=30)
    parser.add_argument("--seconds", type=int, default=120)
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    print(f"seed {options.seed}", flush=True)
    try:
        rig = Rig(options.machines, "--scratch", "{plain}/scratch", "--cores", 4, "--memory", "4G",
                  "--devices", f"1-{options.machines * NODES_EACH}=gpu:{GPUS_EACH}", nodes_each=NODES_EACH)
    except unittest.SkipTest as reason:
        print(f"skipped: {reason}")
        return SKIPPED
    try:
        with tempfile.TemporaryDirectory() as folder:
            wrong = run(options, rig, Path(folder))
    finally:
        rig.down()
    print("\n".join(wrong) or "no device was held twice, and no setting was lost")
    return 1 if wrong else 0


if __name__ == "__main__":
    sys.exit(main())
