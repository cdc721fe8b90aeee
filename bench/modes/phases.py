"""Where the main job's time goes, by the daemons' flight recorders and the kernel's own accounts."""
import bisect
import collections
import contextlib
import json
import math
import re
import signal
import statistics
import subprocess
import tempfile
import time
from collections.abc import Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from modes import stopping
from shot import Mover, Shot, now, require, spread

Figures = dict[str, Any]
EXAMINED_TRIALS, REQUESTS = 5, 300
# A sample in the kernel belongs to the first of these that its stack matches.
KERNEL_WORK = {
    "disk": re.compile(r"fsync|fdatasync|submit_bio|blk_mq|ext4_|xfs_|jbd2"),
    "sending": re.compile(r"sys_(send|recv|write|read)|ksys_(write|read)|net_rx_action"),
    "sleeping_and_waking": re.compile(r"schedule|epoll|futex|try_to_wake_up|ttwu"),
}


class Event(NamedTuple):
    time: float
    node: int
    name: str
    peer: int
    job: int
    length: float


class Trace:
    """What the nodes did from one moment to another. All are on this machine, and keep its CLOCK_BOOTTIME."""

    def __init__(self, system: Any, job: int, began: float, ended: float) -> None:
        self.job, self.events, self.arrivals = job, [], collections.defaultdict(list)
        suspended = time.clock_gettime(time.CLOCK_BOOTTIME) - now()
        with tempfile.NamedTemporaryFile("r") as file:
            system.do("trace", "--last", now() - began + 0.5, "--output", file.name)
            for line in file:
                if '"ph":"X"' not in line:
                    continue
                row = json.loads(line.rstrip(",\n").removesuffix("]}"))
                facts, moment = row.get("args", {}), row["ts"] / 1e6 - suspended
                if began <= moment <= ended:
                    self.events.append(Event(moment, row["tid"], row["name"], facts.get("peer", 0),
                                             facts.get("job", 0), row["dur"] / 1e6))
        self.events.sort()
        for event in self.named("batch came"):
            self.arrivals[event.peer, event.node].append(event.time)

    def named(self, name: str) -> list[Event]:
        return [event for event in self.events if event.name == name]

    def of_job(self, name: str) -> list[Event]:
        return [event for event in self.named(name) if event.job == self.job]

    def delivered(self, messages: Iterable[Event]) -> list[tuple[float, Event]]:
        """Each message with the time at which its receiver next took a batch from its sender, earliest first."""
        found = []
        for sent in messages:
            times = self.arrivals[sent.node, sent.peer]
            found += [(came, sent) for came in times[bisect.bisect_left(times, sent.time):][:1]]
        return sorted(found)


def milestones(times: Iterable[float], began: float) -> list[float]:
    """When half, 90% and all of them had come, in ms."""
    ms = sorted((moment - began) * 1000 for moment in times)
    require(ms, "a phase is missing from the trace")
    return [ms[math.ceil(len(ms) * share) - 1] for share in (0.5, 0.9, 1)]


def middle(values: list[Any]) -> Any:
    """The median of each number, among values of one shape."""
    if isinstance(values[0], dict):
        return {key: middle([value[key] for value in values]) for key in values[0]}
    if isinstance(values[0], list):
        return [middle(list(column)) for column in zip(*values)]
    return round(statistics.median(values), 1)


def launch_phases(shot: Shot, trace: Trace) -> Figures:
    parents = {row["node"] for row in shot.rows if row["pid"] == row["pgid"]}
    placements = [event for event in trace.named("CommitMove") if event.node in parents]
    arrived = {sent.peer: came for came, sent in trace.delivered(placements)}
    ups = [moment for (_, before, _), (moment, after, _) in zip([(0, 0, 0), *shot.progress], shot.progress)
           for _ in range(after - before)]
    forked = collections.Counter(event.node for event in placements)
    busy: dict[int, float] = collections.defaultdict(float)
    for turn in trace.named("turn"):
        busy[turn.node] += turn.length * 1000
    return {"nodes": len(arrived), "first_line": (shot.progress[0][0] - shot.started) * 1000,
            "placed": milestones(arrived.values(), shot.started), "lines": milestones(ups, shot.started),
            "busiest_node_ms": max(busy.values()), "widest_parent_ms": busy[forked.most_common(1)[0][0]]}


def stop_phases(shot: Shot, trace: Trace, pressed: float, prompt: float) -> Figures:
    reports = trace.of_job("Ask")
    parents = {report.peer for report in reports}
    exited = {report.node: report.time for report in reports if report.node not in parents}
    signalled = {sent.peer: (came, sent) for came, sent in reversed(trace.delivered(trace.named("Wave")))}
    late = sorted(signalled.values())[len(signalled) * 9 // 10:]
    heard = [(next(moment for moment, _, count in shot.progress if count > index), line.split()[1])
             for index, line in enumerate(shot.reports)]
    groups = [(moment, shot.sizes[int(group)]) for moment, group in heard if group != "shot"]
    commits = trace.named("commit to the store")
    require(commits, "the trace has no commit")
    commit = commits[-1]
    return {"nodes": len(signalled), "signal": milestones((came for came, _ in signalled.values()), pressed),
            "exits": milestones(exited.values(), pressed), "collected": milestones((moment for moment, _ in groups), pressed),
            "commit": [(commit.time - pressed) * 1000, (commit.time + commit.length - pressed) * 1000],
            "prompt": (prompt - pressed) * 1000,
            "last_tenth": {"signal_sent": statistics.median(sent.time - pressed for _, sent in late) * 1000,
                           "signal_lay": statistics.median(came - sent.time for came, sent in late) * 1000,
                           "group_size": statistics.median(size for _, size in groups[len(groups) * 9 // 10:]),
                           "last_group_size": groups[-1][1]},
            "group_size": statistics.median(shot.sizes)}


@contextlib.contextmanager
def sampling(samples: list[tuple[float, int, str]]) -> Iterator[None]:
    """Adds what each core was doing meanwhile, 2,000 times a second: the time, the process and the kernel's stack."""
    with tempfile.TemporaryDirectory() as folder:
        data = Path(folder, "perf.data")
        perf = subprocess.Popen(["perf", "record", "-a", "-g", "--kernel-callchains", "-e", "cpu-clock", "-F", "2000", "-k", "monotonic",
                                 "--synth=no", "--no-bpf-event", "-B", "-N", "-q", "-m", "4M", "-o", data])
        try:
            while perf.poll() is None and not (data.exists() and data.stat().st_size):
                time.sleep(0.05)
            time.sleep(0.5)
            yield
        finally:
            perf.send_signal(signal.SIGINT)
            perf.wait()
        text = subprocess.run(["perf", "script", "-i", data, "-F", "pid,time,ip,sym"], capture_output=True, text=True, check=True).stdout
    for sample in filter(str.strip, text.split("\n\n")):
        head, _, stack = sample.strip().partition("\n")
        pid, moment = head.split()[:2]
        samples.append((float(moment.rstrip(":")), int(pid), stack))


def use_of_cores(samples: list[tuple[float, int, str]], began: float, ended: float, daemons: Iterable[int]) -> Figures:
    """Milliseconds of processor time in that span, by what it went to. An idle core is not sampled reliably, and is left out."""
    use, daemons = dict.fromkeys(["computing", *KERNEL_WORK, "other_kernel", "other_programs"], 0.0), set(daemons)
    for moment, pid, stack in samples:
        if pid == 0 or not began <= moment <= ended:
            continue
        kind = next((name for name, pattern in KERNEL_WORK.items() if pattern.search(stack)), "other_kernel") if stack else "computing"
        use[kind if pid in daemons or kind == "disk" else "other_programs"] += 0.5
    return {"span_ms": (ended - began) * 1000, **use}


def waited_ms(pids: Iterable[int]) -> float:
    """How long these processes have been ready to run with no core, in all."""
    return sum(int(Path(f"/proc/{pid}/schedstat").read_bytes().split()[1]) for pid in pids) / 1e6


def traced_trial(farm: Any, options: Any, mover: Mover) -> Figures:
    """The recorders are read at once after the launch and the Ctrl-C, before they forget."""
    shot = farm.shot(options.workers, options.groups)
    took = shot.launched()
    trace = Trace(farm.system, shot.pid, shot.started, shot.started + took)
    shot.look()
    shot.verify_spread()
    launch = launch_phases(shot, trace)
    del trace
    mover.shake(shot, 0.5)
    pressed = shot.press()
    prompt = pressed + shot.finish(pressed)
    trace = Trace(farm.system, shot.job, pressed, prompt)
    shot.verify_gone()
    shot.verify()
    crossings = [came - sent.time for came, sent in trace.delivered(trace.named("batch left"))]
    return {"launch": {**launch, "all": took * 1000}, "stop": stop_phases(shot, trace, pressed, prompt), "batch_ms": spread(crossings)}


def profiled_trial(farm: Any, options: Any, mover: Mover, daemons: list[int]) -> Figures:
    """Reading every daemon's waits takes longer than a Ctrl-C, so they are counted over the moves with it and without."""
    samples: list[tuple[float, int, str]] = []
    with sampling(samples):
        shot, _ = farm.running_shot(options.workers, options.groups)
        at_first = waited_ms(daemons)
        mover.shake(shot, 0.5)
        after_moves = waited_ms(daemons)
        mover.shake(shot, 0.5)
        pressed = shot.press()
        shot.finish(pressed)
        after_stop = waited_ms(daemons)
    shot.verify_gone()
    shot.verify()
    most_up = next(moment for moment, ups, _ in shot.progress if ups >= 0.9 * options.workers)
    most_collected = next(moment for moment, _, count in shot.progress if count >= 0.9 * options.groups)
    return {"launch": use_of_cores(samples, shot.started, most_up, daemons),
            "stop": use_of_cores(samples, pressed, most_collected, daemons),
            "before_stop": use_of_cores(samples, pressed - 0.3, pressed - 0.2, daemons),
            "waited_for_cores_ms": {"moves": after_moves - at_first, "moves_and_stop": after_stop - after_moves}}


def request_times(system: Any, rng: Any, pids: list[int]) -> Figures:
    times = collections.defaultdict(list)
    for _ in range(REQUESTS):
        for words in (("kill", "-s", "0"), ("ps", "--pid")):
            began = now()
            system.do(*words, rng.choice(pids))
            times[words[0]].append(now() - began)
    return {name: spread(seconds) for name, seconds in times.items()}


def phases(farm: Any, options: Any) -> Figures:
    """The main job's trials, then some that are traced and some that are profiled. Needs --nodes, root and perf."""
    system, launches, stops = farm.system, [], []
    pids = [row["pid"] for row in system.ask("cluster", "status") if row["node"]]
    with farm.busy() as others:
        mover = Mover(system, farm.rng, options.moves)
        for _ in range(options.trials):
            launch, stop = stopping.trial(farm, options, mover)
            launches.append(launch)
            stops.append(stop)
        traced = [traced_trial(farm, options, mover) for _ in range(EXAMINED_TRIALS)]
        profiled = [profiled_trial(farm, options, mover, pids) for _ in range(EXAMINED_TRIALS)]
        requests = request_times(system, farm.rng, [shot.pid for shot in others])
    mover.finish(at_least=1)
    return {"launch_ms": spread(launches), "stop_ms": spread(stops), "requests_ms": requests,
            "traced": middle(traced), "profiled": middle(profiled)}
