#!/usr/bin/env python3
"""A night's render in two minutes, on a rig of separate machines with NFS's caches. Run it as root.

Several users leave uneven shots, whose parents are vsh, bash, make and Python. Machines lose power, those of a script and of a
coordinator among them. Two are reclaimed with notice, and their frames are evicted or parked. One stays up and fails every frame,
and once the whole farm loses power. Nobody steps in.
The night is judged from the frames' own records: every frame is delivered, no reported frame is rendered again,
no two runs of one overlap, every job gives 0, and under 1% of the work is wasted, beyond what died with its machine.

It prints a JSON object for each seed, and exits with 1 if any has faults. $VP names another build's vp.
"""
import argparse
import itertools
import json
import os
import random
import shutil
import subprocess
import sys
import time
from pathlib import Path
from typing import Any

from nights.judge import judge
from nights.mishaps import Mishaps
from nights.shots import Shot, draw_shots

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parent / "tests/e2e"))
from rig import Rig, log_in  # noqa: E402

EVERY_MISHAP = "script,script,coordinator,worker,reclaim,reclaim,sick,blackout"
SECONDS_A_MISHAP = 10  # The shots have enough work to fill the farm for so long.
PATIENCE = 600


def submit(rig: Any, shot: Shot, records: Path, need: str, rng: random.Random) -> None:
    folder = rig.files / shot.name
    shot.write(folder, need, records, rig.disk / "sick")
    shot.job = int(rig.must("run", "--detach", "--retry", 20, "--name", shot.name, "--output", "log", "./script", user=shot.user,
                            node=rng.choice(rig.machines), env={"PWD": folder, "RECORDS": str(records)}))


def fault_of_job(rig: Any, shot: Shot) -> list[str]:
    try:
        end = rig.vp("wait", shot.job, timeout=PATIENCE)
    except subprocess.TimeoutExpired:
        return [f"{shot.name} has not ended"]
    return [] if end.returncode == 0 else [f"{shot.name} ({shot.parent}) gave {end.returncode}: {end.stderr.strip()}"]


def night(rig: Any, options: argparse.Namespace, seed: int) -> dict[str, Any]:
    rng = random.Random(seed)
    records = rig.plain / "records"
    records.mkdir()
    records.chmod(0o1777)
    subprocess.run(["gcc", "-O1", "-o", rig.files / "frame", HERE / "nights/frame.c"], check=True)
    kinds = [kind for kind in options.mishaps.split(",") if kind]
    rng.shuffle(kinds)
    seconds = options.seconds or SECONDS_A_MISHAP * len(kinds)
    shots = draw_shots(rng, options.shots, options.machines * options.cores * seconds, options.frame)
    began = time.monotonic()
    evictions = rng.sample(options.evict, len(options.evict))
    for shot, eviction in zip(shots, itertools.cycle(evictions)):
        submit(rig, shot, records, f"{options.need} --evict {eviction}", rng)
    mishaps = Mishaps(rig, rng)
    for kind in kinds:
        time.sleep(rng.uniform(0.25, 0.75) * options.frame)
        mishaps.kinds[kind]()
    faults = [fault for shot in shots for fault in fault_of_job(rig, shot)]
    took = time.monotonic() - began
    figures, wrongs = judge(shots, rig.files, records, mishaps.cuts, has_checkpoints=not options.skips)
    faults += mishaps.faults + wrongs
    if options.keep:
        for name, words in ("jobs", ["jobs", "--json"]), ("processes", ["ps"]):
            (rig.plain / name).write_text(rig.vp(*words).stdout)
        (rig.plain / "cuts").write_text("".join(f"{cut}\n" for cut in mishaps.cuts))
        shutil.copytree(rig.root, options.keep / str(seed), ignore=shutil.ignore_patterns("bin", "etcd*", "*.sock"), symlinks=True)
    return {"seed": seed, "seconds": round(took, 1), "attempts": len(rig.ask("jobs")), **figures, "seen_parked": mishaps.seen_parked,
            "mishaps": kinds, "faults": faults}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("seeds", type=int, nargs="*", default=[random.randrange(10**6)], help="by default, a new one")
    parser.add_argument("--machines", type=int, default=8)
    parser.add_argument("--cores", type=int, default=4, help="of each machine")
    parser.add_argument("--shots", type=int, default=6)
    parser.add_argument("--frame", type=float, default=6, help="the median frame's length in seconds")
    parser.add_argument("--mishaps", default=EVERY_MISHAP,
                        help=f"they come in a random order (default {EVERY_MISHAP}); there are also stall-drain and stall-kill")
    parser.add_argument("--seconds", type=float, help=f"for which the work would fill the farm (default {SECONDS_A_MISHAP} a mishap)")
    parser.add_argument("--need", default="--retry 8 --on fail", help="options for every frame (default %(default)s)")
    parser.add_argument("--evict", type=lambda text: text.split(","), default="USR1:1,park",
                        help="the shots take these in turn (default %(default)s)")
    parser.add_argument("--skips", action="store_true", help="frames skip a picture that exists, and keep no checkpoint, so waste is not judged")
    parser.add_argument("--keep", type=Path, help="a folder for the records and logs of each night")
    options = parser.parse_args()
    log_in()
    if options.skips:
        os.environ["SKIPS"] = "1"
    is_sound = True
    for seed in options.seeds:
        rig = Rig(options.machines, "--cores", options.cores, "--memory", f"{options.cores}G", nfs=True)
        try:
            result = night(rig, options, seed)
        finally:
            rig.down()
        print(json.dumps(result), flush=True)
        is_sound &= not result["faults"]
    return 0 if is_sound else 1


if __name__ == "__main__":
    sys.exit(main())
