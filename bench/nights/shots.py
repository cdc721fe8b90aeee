"""The night's shots, and the scripts that render them."""
import dataclasses
import math
import random
from pathlib import Path

STEP = 0.1  # Seconds, as in frame.c.

# All but make read the file `frames`, whose lines have a frame's name and its `need`. Each fails if any frame does.
SHELL = """
while read -r name command; do
    { $command && ../frame report "$RECORDS" "$name"; } &
    pids="$pids $!"
done <frames
status=0
for pid in $pids; do wait "$pid" || status=1; done
exit $status
"""
# It has no $(shell ...), whose status make ignores: one that is killed with its machine would leave a recipe empty.
MAKE = """#!/usr/bin/make -f
MAKEFLAGS += -k -s -j64
include rules
"""
PYTHON = """#!/usr/bin/python3 -S
import concurrent.futures, os, subprocess, sys
def render(line):
    name, *command = line.split()
    return subprocess.call(command) or subprocess.call(["../frame", "report", os.environ["RECORDS"], name])
lines = open("frames").readlines()
sys.exit(any(list(concurrent.futures.ThreadPoolExecutor(len(lines)).map(render, lines))))
"""
SCRIPTS = {"vsh": SHELL, "bash": "#!/bin/bash" + SHELL, "make": MAKE, "python": PYTHON}


@dataclasses.dataclass
class Shot:
    name: str
    user: int
    parent: str
    cores: int
    steps: dict[str, int]  # By frame.
    job: int = 0

    def picture(self, frame: str) -> str:
        return "".join(f"{step:06} {self.name:24}\n" for step in range(self.steps[frame]))

    def write(self, folder: Path, options: str, records: Path, sick: Path) -> None:
        folder.mkdir()
        folder.chmod(0o1777)
        (folder / "scene").write_text(self.name + "\n")
        needs = {frame: f"need -c {self.cores} {options} -i scene -o {frame}.out "
                        f"../frame render {records} {frame} {steps} scene {frame}.out {sick}" for frame, steps in self.steps.items()}
        (folder / "frames").write_text("".join(f"{frame} {need}\n" for frame, need in needs.items()))
        (folder / "rules").write_text(f"all: {' '.join(needs)}\n" + "".join(
            f"{frame}:\n\t{need}\n\t../frame report $(RECORDS) $@\n" for frame, need in needs.items()))
        (folder / "script").write_text(SCRIPTS[self.parent])
        (folder / "script").chmod(0o755)


def draw_shots(rng: random.Random, count: int, core_seconds: float, median: float) -> list[Shot]:
    """The first has the most work, by Zipf's law, and its user has a second shot. Frames' lengths differ in and between shots."""
    parents = rng.sample(sorted(SCRIPTS), len(SCRIPTS))
    shares = [1 / rank for rank in range(1, count + 1)]
    shots = []
    for number, share in enumerate(shares):
        shot = Shot(f"sh{number}", 20000 + number % max(count - 1, 1), parents[number % len(parents)], rng.choice((1, 1, 2)), {})
        own_median = median * rng.uniform(0.5, 1.5)
        while sum(shot.steps.values()) * STEP * shot.cores < core_seconds * share / sum(shares):
            seconds = min(rng.lognormvariate(math.log(own_median), 0.5), 4 * median)
            shot.steps[f"{shot.name}-{len(shot.steps)}"] = math.ceil(seconds / STEP)
        shots.append(shot)
    return shots
