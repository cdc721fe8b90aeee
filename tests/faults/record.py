"""A history, sorted by job and by process, with the questions that checks ask of it."""
import collections
import dataclasses
import itertools
import types

NODE_FAILURE = "killed by node failure"
# A fault's effects outlast it: a verdict, a rejoining, a client's reconnection.
AFTERMATH = 12
# A lease lasts 3.5 s from a heartbeat that may be 0.5 s old, so a pause shorter than this must kill nobody.
HARMLESS_PAUSE = 2.5
HARMLESS = ("stall", "delay", "clock jump", "full disk", "broken link")

Line = collections.namedtuple("Line", "t index pid count word rest")


@dataclasses.dataclass
class Job:
    start: types.SimpleNamespace
    end: types.SimpleNamespace = None
    press: types.SimpleNamespace = None
    texts: list = dataclasses.field(default_factory=list)  # Every line, as words.
    lines: list = dataclasses.field(default_factory=list)  # Those of the form PID COUNT WORD...
    calls: list = dataclasses.field(default_factory=list)
    moves: list = dataclasses.field(default_factory=list)
    by_pid: dict = dataclasses.field(default_factory=lambda: collections.defaultdict(list))
    by_word: dict = dataclasses.field(default_factory=lambda: collections.defaultdict(list))

    def __str__(self):
        return f"run {self.start.run} ({self.start.kind})"

    def hear(self, t, text):
        words = text.split()
        self.texts.append(words)
        if len(words) > 2 and words[0].isdigit() and words[1].isdigit():
            line = Line(t, len(self.lines), int(words[0]), int(words[1]), words[2], words[3:])
            for shelf in (self.lines, self.by_pid[line.pid], self.by_word[line.word]):
                shelf.append(line)

    def survivors(self):
        """The members that heard the closing SIGINT, so were alive during every call before it."""
        return {line.pid for line in self.by_word["got"] if line.rest == ["INT"]}

    def reaped(self):
        """Each report of an exit: its line, the child, its status, what a probe then said, and the reason."""
        return [(line, int(line.rest[0]), int(line.rest[1]), line.rest[2], " ".join(line.rest[3:]))
                for line in self.by_word["reaped"]]

    def asked(self, op):
        return [call for call in self.calls if call.op == op]


def may_kill(fault):
    if fault.kind.endswith("pause"):
        return fault.t - fault.start >= HARMLESS_PAUSE
    return fault.kind not in HARMLESS


class Record:
    def __init__(self, events):
        self.jobs, self.events = {}, collections.defaultdict(list)
        for fields in events:
            event = types.SimpleNamespace(**fields)
            self.events[event.event].append(event)
            if event.event == "run":
                self.jobs[event.run] = Job(event)
            elif event.event == "output":
                for text in event.lines:
                    self.jobs[event.run].hear(event.t, text)
            elif event.event in ("end", "press"):
                setattr(self.jobs[event.run], event.event, event)
            elif event.event in ("call", "move"):
                getattr(self.jobs[event.run], event.event + "s").append(event)
        self.faults = sorted(self.events["fault"], key=lambda fault: fault.start)
        self.start, self.end = events[0]["t"], events[-1]["t"]
        self.severed = list(self._severed())

    def terms_between(self, start, end):
        """The sets of coordinators. A change is noted up to a second late."""
        changes = self.events["coordinators"]
        return [change.nodes for change, later in zip(changes, changes[1:] + [None])
                if change.t - 1 <= end and (later is None or later.t >= start)]

    def _severed(self):
        """Each node that broken links cut from two coordinators at once, and when. Seats may move to a link's far side."""
        cuts = [(fault, near, far) for fault in self.faults for near in fault.nodes for far in getattr(fault, "far", ())]
        seated = {node for change in self.events["coordinators"] for node in change.nodes}
        lost = collections.defaultdict(list)
        for fault, near, far in cuts:
            for node, other in ((near, far), (far, near)):
                if other in seated:
                    lost[node].append((fault, other))
        for node, links in lost.items():
            for (first, one), (second, other) in itertools.combinations(links, 2):
                start, end = max(first.start, second.start), min(first.t, second.t)
                if one != other and end - start >= HARMLESS_PAUSE and any(
                        one in term and other in term for term in self.terms_between(start, end)):
                    yield node, start, end

    def of_kind(self, *kinds):
        return [job for job in self.jobs.values() if job.start.kind in kinds]

    def faults_between(self, start, end, aftermath=AFTERMATH):
        return [fault for fault in self.faults if fault.start <= end and start <= fault.t + aftermath]

    def could_die(self, start, end, node=None):
        """Whether a fault could have cost some node, or this one, its life between these times."""
        if any(node in (None, cut) and began <= end and start <= ended + AFTERMATH for cut, began, ended in self.severed):
            return True
        return any(may_kill(fault) and (node in fault.nodes if node else fault.nodes)
                   for fault in self.faults_between(start, end))

    def could_lose(self, job):
        return self.could_die(job.start.t, job.end.t if job.end else self.end)

    def lacked_majority(self, start, end):
        """Whether two coordinators, or two members of etcd, were out at one time between these."""
        terms = self.terms_between(start, end)
        faults = [fault for fault in self.faults_between(start, end, aftermath=1)
                  if fault.etcd or fault.kind not in ("delay", "clock jump", "full disk", "broken link")]
        for moment in [start] + [fault.start for fault in faults if fault.start > start]:
            current = [fault for fault in faults if fault.start <= moment <= fault.t + 1]
            out = {name for fault in current for name in fault.nodes + fault.etcd}
            if any(len(out.intersection(group)) >= 2 for group in (*terms, ("etcd1", "etcd2", "etcd3"))):
                return True
        return False
