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
# A node is a suspect 1.2 s after its last heartbeat, so a coordinator is missed in no pause that is shorter than this.
UNNOTICED_PAUSE = 0.7
ETCD = ("etcd1", "etcd2", "etcd3")
HARMLESS = ("stall", "delay", "clock jump", "full disk", "broken link")

Line = collections.namedtuple("Line", "t index pid count word rest")
Canary = collections.namedtuple("Canary", "pid node perched last_heard reported")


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

    def canaries(self):
        deaths = {child: line.t for line, child, _, _, reason in self.reaped() if reason == NODE_FAILURE}
        return [Canary(line.pid, int(line.rest[0]), line.t, self.by_pid[line.pid][-1].t, deaths.get(line.pid))
                for line in self.by_word["perched"]]

    def is_pinned(self):
        """Whether its processes were seen to start on a node that is spared, and only its client's calls move them."""
        first = next((call.result for call in self.asked("ps") if call.result), None)
        return getattr(self.start, "pinned", False) and bool(first) and all(row[4] == self.start.node for row in first)

    def places(self, pid):
        """The nodes where it may have ended. None stands for any, since the balancer tells nobody of its moves."""
        if not self.is_pinned():
            return {None}
        places = {self.start.node}
        for call in (call for call in self.asked("migrate") if call.pid == pid):
            places = {call.destination} if call.status == 0 else places | {call.destination}
        return places

    def asked(self, op):
        return [call for call in self.calls if call.op == op]


def may_kill(fault):
    if fault.kind.endswith("pause"):
        return fault.t - fault.start >= HARMLESS_PAUSE
    return fault.kind not in HARMLESS


def may_silence(fault):
    if fault.kind.endswith("pause"):
        return fault.t - fault.start >= UNNOTICED_PAUSE
    return fault.kind == "stall" or may_kill(fault)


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
        self.canaries = collections.defaultdict(list)
        for job in self.of_kind("canaries"):
            for canary in job.canaries():
                self.canaries[canary.node].append(canary)

    def terms_between(self, start, end):
        """The sets of coordinators. A change came after the last look that did not see it, or up to a second earlier."""
        changes = self.events["coordinators"]
        return [change.nodes for change, later in zip(changes, changes[1:] + [None])
                if getattr(change, "after", change.t) - 1 <= end and (later is None or later.t >= start)]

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

    def disturbed(self, start, end):
        """Whether some fault could have failed a call between these times. Wall clocks play no part in any."""
        return any(fault.kind != "clock jump" for fault in self.faults_between(start, end))

    def took(self, fault, node):
        """Whether it may have cost this node its life. It did not if a canary there outlived it."""
        return may_kill(fault) and not any(canary.perched < fault.start and canary.last_heard > fault.t + AFTERMATH
                                           for canary in self.canaries[node])

    def could_die(self, start, end, node=None):
        """Whether a fault could have cost some node, or this one, its life between these times."""
        if any(node in (None, cut) and began <= end and start <= ended + AFTERMATH for cut, began, ended in self.severed):
            return True
        return any(node in (None, struck) and self.took(fault, struck)
                   for fault in self.faults_between(start, end) for struck in fault.nodes)

    def could_be_away(self, node, start, end):
        """Whether a fault of this node's own, or the lack of a majority, could have kept it from serving a client."""
        if not self.faults_between(start, end):
            return False
        for fault in self.faults:
            if fault.kind != "clock jump" and fault.start <= end and node in (*fault.nodes, *getattr(fault, "far", ())):
                has_returned = any(fault.t < canary.perched < start for canary in self.canaries[node])
                if start <= fault.t + AFTERMATH or self.took(fault, node) and not has_returned:
                    return True
        return self.lacked_majority(start - AFTERMATH, end)

    def could_lose(self, job):
        return self.could_die(job.start.t, job.end.t if job.end else self.end)

    def lacked_majority(self, start, end):
        """Whether two of those who were then coordinators, or two members of etcd, were out at one time between these."""
        faults = [fault for fault in self.faults_between(start, end, aftermath=1)
                  if fault.etcd or may_silence(fault)]
        for first, second in itertools.combinations_with_replacement(faults, 2):
            began, ended = max(start, first.start, second.start), min(end, first.t + 1, second.t + 1)
            out = {*first.nodes, *first.etcd, *second.nodes, *second.etcd}
            if began <= ended and any(len(out.intersection(group)) >= 2 for group in (*self.terms_between(began, ended), ETCD)):
                return True
        return False
