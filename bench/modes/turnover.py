"""What nodes that fail, leave and join do to everybody else, on a loaded cluster of this machine."""
import argparse
import collections
import itertools
import math
import os
import signal
import subprocess
import threading
import time
from collections.abc import Callable, Iterable
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from pathlib import Path
from subprocess import DEVNULL, PIPE

from farm import Farm
from shot import now, require

SCRIPTS = Path(__file__).parents[1] / "scripts"
EVENTS = {"mixed": ("silence", "leave", "join"), "orderly": ("leave", "join"), "silent": ("silence",)}
GROUP = 67
PROMISED = 10  # Seconds by which a death must have been reported.
NOTICE = 30  # Seconds from SIGTERM to SIGKILL.
Figures = dict[str, object]


def comes_true(condition: Callable[[], bool], seconds: float) -> bool:
    deadline = now() + seconds
    while not condition():
        if now() > deadline:
            return False
        time.sleep(0.2)
    return True


class Nodes:
    """Clients use the first few nodes that are no coordinators, and those never fail."""

    def __init__(self, farm: Farm, spares_coordinators: bool) -> None:
        self.farm, self.cluster = farm, farm.system
        self.stopped: collections.deque[int] = collections.deque()
        workers = [row["node"] for row in self.cluster.ask("nodes") if row["role"] != "coordinator"]
        require(len(workers) >= 3, "this mode takes 6 nodes or more")
        self.entries = workers[:max(1, min(40, len(workers) // 4))]
        self.victims: list[int] = sorted(set(workers if spares_coordinators else self.cluster.nodes) - set(self.entries))
        farm.rng.shuffle(self.victims)

    def client(self, *words: object, stdout: int = DEVNULL) -> "subprocess.Popen[bytes]":
        environment = dict(os.environ, VP_NODE=str(self.farm.rng.choice(self.entries)))
        return subprocess.Popen([self.cluster.vp, *map(str, words)], env=environment, stdin=DEVNULL, stdout=stdout, stderr=DEVNULL,
                                start_new_session=True)

    def daemons(self) -> dict[int, int]:
        return {row["node"]: row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] and row["pid"]}

    def take_victims(self, count: int) -> list[int]:
        require(count <= len(self.victims), "too few nodes for so many failures")
        taken = [self.victims.pop() for _ in range(count)]
        self.stopped.extend(taken)
        return taken

    def silence(self, count: int = 1) -> list[int]:
        victims = self.take_victims(count)
        self.cluster.do("cluster", "kill", *victims)
        return victims

    def leave(self, count: int = 1) -> list[int]:
        daemons, victims = self.daemons(), self.take_victims(count)
        for node in victims:
            os.kill(daemons[node], signal.SIGTERM)  # It drains first.
        return victims

    def join(self) -> None:
        self.victims.insert(0, self.stopped.popleft())
        self.cluster.do("cluster", "restart", "--no-wait", self.victims[0])

    def mend(self, left_out: int) -> None:
        while len(self.stopped) > left_out:
            self.join()
        self.leave(left_out - len(self.stopped))

        def is_mended() -> bool:
            return all(row["state"] == ("down" if row["node"] in self.stopped else "up") for row in self.cluster.ask("nodes"))
        require(comes_true(is_mended, 120), "the cluster did not recover")


class EvenShot:
    """It counts as launched once 95% of its workers have started, since a lost one never does."""

    def __init__(self, nodes: Nodes, workers: int) -> None:
        groups = max(1, workers // GROUP)
        self.enough, self.launched = 0.95 * groups * GROUP, threading.Event()
        self.process = nodes.client("run", SCRIPTS / "even_groups.sh", groups, GROUP, stdout=PIPE)
        nodes.farm.jobs.append(self)
        threading.Thread(target=self.read, daemon=True).start()

    def read(self) -> None:
        assert self.process.stdout
        started = 0
        with self.process.stdout as lines:
            while chunk := os.read(lines.fileno(), 1 << 16):
                started += len(chunk)
                if started >= self.enough:
                    self.launched.set()


def load(nodes: Nodes, options: argparse.Namespace) -> None:
    for _ in range(options.others // options.workers):
        require(EvenShot(nodes, options.workers).launched.wait(120), "one of the other shots did not launch")


class Probes:
    """One that takes longer than --patience counts as that long, and as late."""

    def __init__(self, nodes: Nodes, options: argparse.Namespace) -> None:
        self.nodes, self.workers, self.patience = nodes, options.workers, options.patience
        self.times: dict[str, list[float]] = collections.defaultdict(list)
        self.other_statuses: dict[str, list[int]] = collections.defaultdict(list)

    def await_end(self, name: str, process: "subprocess.Popen[bytes]", began: float, wanted: int) -> None:
        watchdog = threading.Timer(self.patience, process.kill)
        watchdog.start()
        status = process.wait()
        self.times[name].append(now() - began)
        watchdog.cancel()
        if status not in (wanted, -signal.SIGKILL):
            self.other_statuses[name].append(status)

    def command(self, name: str, *words: object) -> None:
        began = now()
        self.await_end(name, self.nodes.client(*words), began, 0)

    def shot(self) -> None:
        began, shot = now(), EvenShot(self.nodes, self.workers)
        shot.launched.wait(self.patience)
        self.times["launch"].append(now() - began)
        time.sleep(0.3)
        pressed = now()
        shot.process.send_signal(signal.SIGINT)
        self.await_end("stop", shot.process, pressed, 130)

    def figures(self, name: str) -> Figures:
        ms = sorted(round(min(took, self.patience) * 1000) for took in self.times[name])
        return {"n": len(ms), "p50": ms[len(ms) // 2], "p90": ms[math.ceil(len(ms) * 0.9) - 1], "max": ms[-1],
                "late": sum(took >= self.patience for took in self.times[name]), "other_statuses": self.other_statuses[name]}


def cause_events(events: Iterable[Callable[[], object]], every: float, over: threading.Event) -> None:
    due = now()
    for event in itertools.cycle(events if every else ()):
        event()
        due += every
        if over.wait(max(0, due - now())):
            return


def window(nodes: Nodes, options: argparse.Namespace, bystander: int, every: float) -> Figures:
    probes, over = Probes(nodes, options), threading.Event()
    commands: list[Callable[[], None]] = [partial(probes.command, "run", "run", "-c", "true"),
                                          partial(probes.command, "need", "run", "-c", "need true"),
                                          partial(probes.command, "ps", "ps", "--job", bystander)]
    with ThreadPoolExecutor(1000) as threads:
        events = threads.submit(cause_events, [getattr(nodes, name) for name in EVENTS[options.events]], every, over)
        started, end = [], now() + options.seconds
        try:
            for probe in itertools.takewhile(lambda _: now() < end, itertools.cycle([*commands * 3, probes.shot])):
                started.append(threads.submit(probe))
                time.sleep(nodes.farm.rng.uniform(0.05, 0.25))
            for running in started:
                running.result()
        finally:
            over.set()
        events.result()
    return {"every_s": every, **{f"{name}_ms": probes.figures(name) for name in sorted(probes.times)}}


def turnover(farm: Farm, options: argparse.Namespace) -> Figures:
    """`vp run`, `need`, `vp ps`, a launch and its Ctrl-C, while a node falls silent, leaves or joins --every so often.

    Probes start by the clock, whether or not earlier ones have ended, so a stall counts for as long as it lasts.
    `vp ps` lists a job of one process, on a node that stays.
    """
    nodes, windows = Nodes(farm, spares_coordinators=True), []
    load(nodes, options)
    starter = nodes.client("run", "--detach", "--place", "here", "--output", os.devnull, "-c", "exec sleep 86400", stdout=PIPE)
    bystander = int(starter.communicate()[0])
    for every in options.every:
        nodes.mend(left_out=1)  # So that no join has to cut short the leave before it.
        windows.append(window(nodes, options, bystander, every))
    nodes.mend(left_out=0)
    nodes.cluster.do("kill", "--job", bystander)
    return {"others": options.others, "events": options.events, "windows": windows}


class Witnesses:
    """A process on each node, and when its parent heard that it had ended."""

    def __init__(self, nodes: Nodes) -> None:
        self.placed = 0
        self.ended: dict[int, float] = {}
        self.reasons: set[str] = set()
        self.process = nodes.client("run", "--place", "here", SCRIPTS / "witnesses.sh", *nodes.cluster.nodes, stdout=PIPE)
        nodes.farm.jobs.append(self)
        threading.Thread(target=self.read, daemon=True).start()
        require(comes_true(lambda: self.placed == len(nodes.cluster.nodes), 60), "some node has no witness")

    def read(self) -> None:
        for line in self.process.stdout or ():
            if line == b"placed\n":
                self.placed += 1
                continue
            _, node, reason = line.decode().strip().split(maxsplit=2)
            self.reasons.add(reason)
            self.ended[int(node)] = now()


def mass_failure(farm: Farm, options: argparse.Namespace) -> Figures:
    """8% of the nodes fall silent at once. Then a quarter are stopped, with 30 s of notice.

    No other node may be lost, each death must be reported within 10 s, and a node that leaves in time must lose nothing.
    """
    nodes, size = Nodes(farm, spares_coordinators=False), len(farm.system.nodes)
    load(nodes, options)
    witnesses = Witnesses(nodes)

    struck = now()
    silent = set(nodes.silence(math.ceil(size * 8 / 100)))
    require(comes_true(lambda: silent <= set(witnesses.ended), 60), "some deaths were never reported")
    reported = max(witnesses.ended[node] for node in silent) - struck
    require(reported <= PROMISED, f"a death was reported after {reported:.1f} s")

    warned = now()
    leaving = set(nodes.leave(size // 4))
    comes_true(lambda: not leaving & nodes.daemons().keys(), NOTICE)
    left, overdue = now() - warned, leaving & nodes.daemons().keys()
    if overdue:
        nodes.cluster.do("cluster", "kill", *overdue)
    nodes.mend(left_out=len(nodes.stopped))
    nodes.mend(left_out=0)

    lost = set(witnesses.ended) - silent - overdue
    require(witnesses.process.poll() is None and not lost, f"the witnesses' parent was lost, or those of nodes {sorted(lost)}")
    require(witnesses.reasons == {"killed by node failure"}, f"the reasons given were {witnesses.reasons}")
    return {"others": options.others, "silent": len(silent), "last_report_s": round(reported, 2),
            "given_notice": len(leaving), "last_left_s": round(left, 2), "overdue": len(overdue)}
