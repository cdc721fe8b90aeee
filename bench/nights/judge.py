"""Judges a night by its frames' own records and pictures, and by when machines lost power. It asks vproc nothing."""
import collections
import dataclasses
import itertools
from pathlib import Path

from nights.shots import STEP, Shot

MOST_WASTE = 0.01
LAST_BREATH = 1.0  # A run that had not ended, and was last heard of so shortly before its machine went, died with it.


@dataclasses.dataclass(frozen=True)
class Cut:
    """A machine has lost its power without warning, at some moment between two times."""
    machine: str
    began: float
    ended: float


@dataclasses.dataclass
class Run:
    began: float
    ended: float
    machines: list[str]
    steps: int
    outcome: str  # finished, stopped, skipped or failed; otherwise it was killed.

    def died_in(self, cut: Cut) -> bool:
        """One that had just finished may have died before its output was safe."""
        return self.machines[-1] == cut.machine and cut.began - LAST_BREATH <= self.ended <= cut.ended


def read_records(folder: Path) -> tuple[dict[str, list[Run]], dict[str, float]]:
    """Each frame's runs in order, and when its success was first reported."""
    runs = collections.defaultdict(list)
    reported: dict[str, float] = {}
    for path in folder.iterdir():
        frame = path.name.partition(".")[0]
        lines = [line.split() for line in path.read_text().splitlines()]
        if not lines:
            continue
        times, machines, events = [float(line[0]) for line in lines], [line[1] for line in lines], [line[2] for line in lines]
        if events == ["reported"]:
            reported[frame] = min(times[0], reported.get(frame, times[0]))
        else:
            runs[frame].append(Run(times[0], times[-1], machines, events.count("step"), events[-1]))
    return {frame: sorted(some, key=lambda run: run.began) for frame, some in runs.items()}, reported


def judge(shots: list[Shot], files: Path, records: Path, cuts: list[Cut],
          has_checkpoints: bool = True) -> tuple[dict[str, float], list[str]]:
    """The night's figures, with work in core-seconds, and what went wrong."""
    runs, reported = read_records(records)
    faults = []
    needed = waste = excused = 0.0
    for shot in shots:
        for frame, steps in shot.steps.items():
            own = runs.get(frame, [])
            picture = files / shot.name / f"{frame}.out"
            if not picture.exists() or picture.read_text() != shot.picture(frame):
                faults.append(f"{frame} is missing or wrong")
            if frame not in reported:
                faults.append(f"{frame} was never reported")
            elif own and own[-1].began > reported[frame]:
                faults.append(f"{frame} was rendered again after it had been reported")
            elif not own or own[-1].outcome not in ("finished", "stopped") or own[-1].ended > reported[frame]:
                faults.append(f"{frame} was reported before it had finished")
            if any(run.outcome == "skipped" for run in own):
                faults.append(f"{frame} found the picture of an unfinished run")
            if any(later.began < earlier.ended for earlier, later in itertools.combinations(own, 2)):
                faults.append(f"two runs of {frame} overlap")
            beyond = max(0, sum(run.steps for run in own) - steps)
            cut_off = sum(run.steps for run in own[:-1] if any(map(run.died_in, cuts)))
            needed += steps * STEP * shot.cores
            waste += max(0, beyond - cut_off) * STEP * shot.cores
            excused += min(beyond, cut_off) * STEP * shot.cores
    wasted = waste / needed
    if wasted >= MOST_WASTE and has_checkpoints:
        faults.append(f"{wasted:.1%} of the work was wasted, beyond what died with its machine")
    every = [run for some in runs.values() for run in some]
    outcomes = collections.Counter(run.outcome for run in every)
    return {"frames": sum(len(shot.steps) for shot in shots), "runs": len(every), "failed": outcomes["failed"],
            "evicted": outcomes["stopped"], "moved": sum(len(set(run.machines)) > 1 for run in every),
            "work": round(needed, 1), "lost_with_machines": round(excused, 1), "wasted": round(waste, 1),
            "wasted_percent": round(100 * wasted, 2)}, faults
