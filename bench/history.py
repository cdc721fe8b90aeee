#!/usr/bin/env python3
"""Times the history: grants a second, `vp frames` for one job, and `vp usage` for 14 such jobs, after a restart.

usage: history.py VP [FRAMES] [--grants-only | --sealed]

One job is really run. The other 13 are copies of its files under other IDs.
With --sealed, which needs root, all are run and their files are given to nobody, so that readers check the seals.
"""
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

JOBS = 14
SHOT = """echo $$; render() { :; }; f=0
while [ $((f += 1)) -le $1 ]; do need render --background /shows/ocean/sh010/lighting.v042.blend -f $f & done; wait"""


def timed(*command: str) -> tuple[float, str]:
    began = time.monotonic()
    output = subprocess.run(command, check=True, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True).stdout
    return time.monotonic() - began, output


def time_questions(vp: str, history: Path, job: int, frames: int) -> None:
    real_jobs = JOBS if "--sealed" in sys.argv else 1
    for _ in range(1, real_jobs):
        timed(vp, "run", "-c", SHOT.replace("$1", str(frames)))
    while len(list(history.glob("*/*.end"))) < real_jobs:
        time.sleep(0.2)
    for copy in range(real_jobs, JOBS):
        shutil.copytree(history / str(job), history / str(job + copy))
    timed(vp, "cluster", "down", "--keep")
    if "--sealed" in sys.argv:
        timed("chown", "-R", "nobody", str(history))
    timed(vp, "cluster", "up")
    seconds, output = timed(vp, "frames", str(job), "--json")
    assert len({row["command"] for row in json.loads(output) if row["status"] == 0}) == frames
    print(f"vp frames: {seconds:.2f} s for {frames}")
    seconds, output = timed(vp, "usage", "--json")
    assert json.loads(output)[0]["attempts"] == JOBS * frames
    print(f"vp usage: {seconds:.2f} s for {JOBS * frames}")


def main() -> None:
    words = [word for word in sys.argv[1:] if word not in ("--grants-only", "--sealed")]
    if not 1 <= len(words) <= 2:
        sys.exit(__doc__)
    vp, frames = os.path.abspath(words[0]), int(words[1]) if words[1:] else 100_000
    with tempfile.TemporaryDirectory() as folder:
        os.environ["VP_CLUSTER"] = f"{folder}/cluster"
        timed(vp, "cluster", "up", "--nodes", "16", "--cores", "32")
        try:
            seconds, output = timed(vp, "run", "-c", SHOT.replace("$1", str(frames)))
            print(f"{frames / seconds:.0f} grants a second")
            if "--grants-only" not in sys.argv:
                time_questions(vp, Path(folder, "cluster/history"), int(output), frames)
        finally:
            timed(vp, "cluster", "down")


if __name__ == "__main__":
    main()
