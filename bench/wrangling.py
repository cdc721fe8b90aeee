#!/usr/bin/env python3
"""What an artist and a wrangler wait for: `need --each`, `--keep`, `vp status` and `vp frames`, by the size of the shot.

    taskset -c 0-3 bench/wrangling.py [--frames 200 20000 100000]      # as root, on four quiet cores

Each size has a new sandbox, with 16 nodes of 4 cores. All figures are seconds, and a question's is the median of three.
Every answer's counts are checked. The last line is JSON.
"""
import argparse
import json
import shutil
import statistics
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from pathlib import Path
from typing import Any

TOP = Path(__file__).resolve().parent.parent
NODES, CORES = 16, 4
SLOTS = NODES * CORES
REAL_FRAMES = 200  # At most so many real programs are run to their end.


def vp(*words: object, status: int = 0) -> str:
    done = subprocess.run(["vp", *map(str, words)], stdin=subprocess.DEVNULL, capture_output=True, text=True)
    assert done.returncode == status, f"vp {words} gave {done.returncode}: {done.stderr}"
    return done.stdout


def timed(work: Callable[[], Any]) -> tuple[float, Any]:
    began = time.monotonic()
    result = work()
    return round(time.monotonic() - began, 3), result


def time_status(job: str, times: int = 3, **counts: int) -> float:
    runs = [timed(lambda: vp("status", "--json", job)) for _ in range(times)]
    for _, text in runs:
        row, = json.loads(text)
        assert {state: row[state] for state in counts} == counts, f"{counts} were expected, and not {str(row)[:300]}"
    return statistics.median(seconds for seconds, _ in runs)


def time_frames(job: str, frames: int, *options: str) -> float:
    runs = [timed(lambda: vp("frames", job, *options)) for _ in range(3)]
    assert all(text.count("\n") == frames + 1 for _, text in runs), f"vp frames did not list {frames}"
    return statistics.median(seconds for seconds, _ in runs)


def submit(frames: int, *words: str) -> str:
    return vp("run", "--detach", "--retry", 1, "need", "--each", f"1-{frames}", "--name", "beauty", *words).strip()


def waiting_shot(frames: int, *options: str) -> dict[str, float]:
    """Its frames outlast the measurement, so all but a few stay queued."""
    def queue() -> str:
        job = submit(frames, *options, "-o", "out/{06}.exr", "--log", "logs/{06}.log", "sleep", "100000")
        while json.loads(vp("jobs", "--json", job))[0]["queued"] != frames - SLOTS:
            time.sleep(0.02)
        return job

    seconds, job = timed(queue)
    while json.loads(vp("status", "--json", job))[0]["running"] != SLOTS:
        time.sleep(0.1)
    return {"queue": seconds,
            "status": time_status(job, queued=frames - SLOTS, running=SLOTS),
            "frames": time_frames(job, frames),
            "frames_latest": time_frames(job, frames, "--latest"),
            "kill": timed(lambda: (vp("kill", "--job", job), vp("wait", job, status=143)))[0],
            "status_just_after_kill": time_status(job, 1, failed=frames)}


def finished_shot(frames: int) -> dict[str, float]:
    """Its frames are a builtin, so that the time is the farm's own."""
    job = submit(frames, "true")
    return {"run": timed(lambda: vp("wait", job))[0], "status": time_status(job, done=frames), "frames": time_frames(job, frames),
            "frames_latest": time_frames(job, frames, "--latest")}


def measure(frames: int) -> dict[str, Any]:
    vp("cluster", "up", "--nodes", NODES, "--cores", CORES, "--memory", "4G")
    real = min(frames, REAL_FRAMES)
    return {"waiting": waiting_shot(frames), "waiting_kept": waiting_shot(frames, "--keep", "--retry", "1"),
            "finished": finished_shot(frames),
            f"{real}_programs": timed(lambda: vp("wait", submit(real, "--retry", "1", "/bin/true")))[0],
            f"{real}_programs_kept": timed(lambda: vp("wait", submit(real, "--keep", "--retry", "1", "/bin/true")))[0]}


def measure_in_sandbox(frames: int, programs: Path) -> dict[str, Any]:
    with tempfile.TemporaryDirectory(prefix="wrangling-") as place:
        folder, case = Path(place, "shared"), Path(place, "case.sh")
        folder.mkdir()
        shutil.copy(__file__, folder)
        case.write_text(f"python3 -B wrangling.py --inside --frames {frames} >result.json\n")
        subprocess.run([TOP / "tests/cases/lib/sandbox", programs.resolve(), folder, "900", case], stdout=sys.stderr)
        result = (folder / "result.json").read_text()
        return dict(json.loads(result)) if result else sys.exit(f"the run with {frames} frames has failed")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=TOP / "build/bin", help="holds vp, vpd and vsh")
    parser.add_argument("--frames", type=int, nargs="+", default=[200, 20_000, 100_000], help=f"each more than {SLOTS}")
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        print(json.dumps(measure(options.frames[0])))
    else:
        print(json.dumps({frames: measure_in_sandbox(frames, options.bin) for frames in options.frames}))


if __name__ == "__main__":
    main()
