"""Shots as other people write them, in shapes/, timed beside shot.sh."""
import math
import os
import signal
import statistics
import subprocess
import threading
import time
from pathlib import Path
from typing import NamedTuple

from shot import now, require

FOLDER = Path(__file__).resolve().parents[1] / "shapes"
PAUSE = 0.2  # Seconds between listing a shot and stopping it.


class Shape(NamedTuple):
    """What a script must do. Each worker prints "frame NUMBER WORD" for each of its words, in order."""
    status: int = 130
    starting_words: tuple = ("started",)
    stopping_words: tuple = ()
    last_lines: tuple = ()


SHAPES = {
    "flat": Shape(),
    "list": Shape(last_lines=("stopped",)),
    "nested": Shape(status=128 + signal.SIGTERM),
    "chatty": Shape(starting_words=("loading", "loaded", "started"), stopping_words=("interrupted", "saved"),
                    last_lines=("stopped",)),
    "fed": Shape(),
    "logged": Shape(last_lines=("stopped",)),
}


class ShapedShot:
    """One run of a script. Its output is only counted while the clock runs, and is checked afterwards."""

    def __init__(self, farm, name, groups, size):
        self.system, self.name, self.shape, self.workers = farm.system, name, SHAPES[name], groups * size
        self.output, self.job, self.nodes_used = [], None, 0
        self.title = f"{name}-{farm.rng.randrange(1 << 30)}"
        self.started = now()
        self.process = subprocess.Popen(
            [*self.system.launcher, "--name", self.title, FOLDER / f"{name}.sh", str(groups), str(size)],
            env=dict(os.environ, VP_NODE=str(farm.any_node())), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
            start_new_session=True)
        farm.jobs.append(self)
        self.watchdog = threading.Timer(120, self.process.kill)
        self.watchdog.daemon = True
        self.watchdog.start()

    def launched(self):
        lines, wanted = 0, self.workers * len(self.shape.starting_words)
        while lines < wanted:
            self.output.append(self.process.stdout.read1(1 << 18))
            require(self.output[-1], f"{self.name} printed only {lines} of {wanted} lines")
            lines += self.output[-1].count(b"\n")
        return now() - self.started

    def look(self):
        self.job = next(row["job"] for row in self.system.ask("jobs") if row["name"] == self.title)
        rows = self.system.processes(self.job)
        require(len(rows) > self.workers, f"ps lists only {len(rows)} processes of {self.name}")
        self.nodes_used = len({row["node"] for row in rows})

    def stop(self):
        pressed = now()
        self.system.interrupt(self)
        self.output.append(self.process.stdout.read())
        status = self.process.wait()
        took = now() - pressed
        self.watchdog.cancel()
        self.process.stdout.close()
        require(status == self.shape.status, f"{self.name} ended with {status}, not {self.shape.status}")
        left = self.system.processes(self.job)
        require(not left, f"{len(left)} processes of {self.name} outlived the prompt, such as {left[:2]}")
        return took

    def verify(self):
        lines = b"".join(self.output).decode().splitlines()
        words = self.shape.starting_words + self.shape.stopping_words
        end = self.workers * len(words)
        require(tuple(lines[end:]) == self.shape.last_lines, f"{self.name} printed {len(lines)} lines, ending {lines[-2:]}")
        said = {}
        for line in lines[:end]:
            worker, _, word = line.rpartition(" ")
            said[worker] = (*said.get(worker, ()), word)
        require(said == {f"frame {number}": words for number in range(self.workers)},
                f"a line of {self.name} is missing, repeated or out of order")


def time_main_shot(farm, options):
    shot, launch = farm.running_shot(options.workers, options.groups)
    time.sleep(PAUSE)
    stop = farm.stop(shot)
    shot.verify()
    nodes_used = len({row["node"] for row in shot.rows})
    shot.rows = []
    return launch, stop, nodes_used


def time_shape(farm, options, name):
    shot = ShapedShot(farm, name, options.groups, math.ceil(options.workers / options.groups))
    launch = shot.launched()
    shot.look()
    time.sleep(PAUSE)
    stop = shot.stop()
    shot.verify()
    return launch, stop, shot.nodes_used


def shapes(farm, options):
    """Launch and Ctrl-C of each script in shapes/ and of shot.sh, in turn: medians, and their ratios to shot.sh's."""
    times = {name: [] for name in ("shot", *SHAPES)}
    with farm.busy():
        for _ in range(options.trials):
            times["shot"].append(time_main_shot(farm, options))
            for name in SHAPES:
                times[name].append(time_shape(farm, options, name))
    figures = {"others": options.others, "trials": options.trials}
    for column, what in enumerate(("launch", "stop")):
        medians = {name: statistics.median(run[column] for run in runs) for name, runs in times.items()}
        figures[f"{what}_ms"] = {name: round(1000 * median, 1) for name, median in medians.items()}
        figures[f"{what}_ratio"] = {name: round(medians[name] / medians["shot"], 2) for name in SHAPES}
    figures["fewest_nodes"] = {name: min(run[2] for run in runs) for name, runs in times.items()}
    return figures
