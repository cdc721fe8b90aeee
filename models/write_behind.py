#!/usr/bin/env python3
"""Searches every schedule of small jobs under the rules of docs/internals/write-behind.md, with up to two crashes.

usage: write_behind.py [RANDOM_JOBS]

A job is a few short programs. Its history is what the outside sees, in order: lines at the client, and writes to a shared
file. Each line and each exit status includes all that its process has learnt, so no wrong answer can hide. In the
*reference*, every call takes effect at once, and a process on a node that will crash may die at any earlier point. Every
history of the *design* must be one of the reference's. Then each rule is taken out in turn, and one must not be.

An entry's arrival and its acknowledgement are one step, as are a crash and its verdict, since any step may be put off for any
time. Node 0 never crashes, and is the home of a pipe (`put`, `take` and `close`) and of the input. `get` reads that as the
client's, and `read` as a file's, which may be lent to a node that alone holds it. The death of a home, full buffers, group
signals, stops and a silent client are left to the simulator.
"""
import random
import sys
from collections import namedtuple

BLOCKED = object()
NODES = range(4)
Entry = namedtuple("Entry", "name owner kind line")  # The kinds are say, put, took and return.


class Job:
    """'R@0: wait A, say r | A<R@1: say a' has R on node 0, and its child A on node 1."""

    def __init__(self, text):
        self.calls, self.parent = {}, {}
        self.start = dict(history=(), input=("1", "2", "3"), dead=frozenset(), doomed=frozenset(), borrower=None,
                          arrived=frozenset(), reports=frozenset(), pipe=(), closed=False, creditors=frozenset(),
                          is_exclusive=False)
        for head, body in (part.strip().split(":") for part in text.split("|")):
            p = head[0]
            self.calls[p] = [(call.split() + [None])[:2] for call in body.split(",") if call.strip()] + [("exit", None)]
            self.parent[p] = head[2] if "<" in head else None
            self.start.update({("phase", p): "unborn" if f"fork {p}" in text else "alive", ("node", p): int(head[-1]),
                               ("next", p): 0, ("knows", p): "", ("signals", p): (), ("status", p): None,
                               ("dying", p): None, ("debt", p): frozenset()})
        self.start.update({(field, node): () for field in ("backlog", "loan") for node in NODES})

    def call(self, s, p):
        op, argument = self.calls[p][s["next", p]]
        return op, argument + s["knows", p] if op in ("say", "file", "put") else argument

    def readers(self, s):
        """The nodes that hold the input as a file. A process that is yet to be forked has it through its parent."""
        def node(p):
            return node(self.parent[p]) if s["phase", p] == "unborn" else s["node", p]
        return {node(p) for p, calls in self.calls.items() if ["read", None] in calls and s["phase", p] != "ended"}


def alive(s, p):
    return s["phase", p] == "alive"


def answer(s, p, result=None):
    s["next", p] += 1
    if result:
        s["knows", p] += f"({result})"


def end(s, p, status):
    s["phase", p], s["status", p] = "ended", status


def perform(s, p, op, argument):
    """Makes a call at once, other than an exit or a kill. Gives what the caller learns."""
    if op in ("say", "file"):
        s["history"] += (argument,)
    elif op == "put":
        if s["closed"]:
            return "EPIPE"
        s["pipe"] += (argument,)
    elif op == "take":
        line, s["pipe"] = s["pipe"][:1], s["pipe"][1:]
        return line[0] if line else BLOCKED
    elif op == "close":
        s["closed"] = True
    elif op in ("get", "read"):
        line, s["input"] = s["input"][:1], s["input"][1:]
        return line[0] if line else "end"
    elif op == "signal":
        s["signals", argument] += (p,)
    elif op == "pause":
        sender, s["signals", p] = s["signals", p][:1], s["signals", p][1:]
        return "from " + sender[0] if sender else BLOCKED
    elif op == "wait":
        return s["status", argument] or BLOCKED
    elif op == "fork":
        s["phase", argument], s["node", argument] = "alive", s["node", p]
    elif op == "move":
        s["node", p] = int(argument)
    return None


def search(start, steps, faults):
    """Gives (history, dead nodes) for each state in which only a fault could happen, and the number of states."""
    seen, todo, ends = {tuple(start.values())}, [start], set()
    while todo:
        s = todo.pop()
        following = list(steps(s))
        if not following:
            ends.add((s["history"], s["dead"]))
        for t in following + list(faults(s)):
            key = tuple(t.values())
            if key not in seen:
                seen.add(key)
                todo.append(t)
    return ends, len(seen)


def reference(job, crashed):
    """The return of a kill says nothing about order, so its victim may run on for a while."""
    def steps(s):
        for p in (p for p in job.calls if alive(s, p)):
            op, argument = job.call(s, p)
            if p in s["doomed"]:
                killed = dict(s)
                end(killed, p, "killed")
                yield killed
            t = dict(s)
            if op == "exit":
                end(t, p, "ok" + s["knows", p])
                yield t
                continue
            if op == "kill" and alive(s, argument):
                t["doomed"] |= {argument}
            result = perform(t, p, op, argument)
            if result is not BLOCKED:
                answer(t, p, result)
                yield t

    def deaths(s):
        for p in job.calls:
            if alive(s, p) and s["node", p] in crashed:
                t = dict(s)
                end(t, p, "node failure")
                yield t
    return {history for history, _ in search(job.start, steps, deaths)[0]}


class Design:
    """`without` names the rule that is taken out, if any: see DEPARTURES."""

    def __init__(self, job, without, crashes):
        self.job, self.without, self.crashes = job, without, crashes

    @staticmethod
    def owed(s, p):
        """The backlog of its node, up to its debt."""
        backlog = s["backlog", s["node", p]]
        places = [place for place, entry in enumerate(backlog) if entry.name in s["debt", p]]
        return backlog[:places[-1] + 1] if places else ()

    @staticmethod
    def defer(s, p, kind, line=None):
        name = (p, s["next", p])
        s["backlog", s["node", p]] += (Entry(name, p, kind, line),)
        s["debt", p] |= {name}

    @staticmethod
    def adopt(s, p, entries):
        node = s["node", p]
        known = {entry.name for entry in s["backlog", node]}
        s["backlog", node] += tuple(entry._replace(owner=p) for entry in entries if entry.name not in known)
        s["debt", p] |= {entry.name for entry in entries}

    def get(self, s, p, op):
        node = s["node", p]
        if s["loan", node]:
            line, s["loan", node] = s["loan", node][0], s["loan", node][1:]
            if s["is_exclusive"]:
                return line
            self.defer(s, p, "took")
            if self.without == "count is a debt":
                s["debt", p] -= {(p, s["next", p])}
            return line
        if s["borrower"] is not None or (self.owed(s, p) and self.without != "get waits"):
            return BLOCKED
        line = perform(s, p, "get", None)
        if s["input"]:
            s["borrower"], s["loan", node] = node, s["input"]
            is_alone = self.job.readers(s) == {node} or self.without == "only a sole holder counts late"
            s["is_exclusive"] = op == "read" and is_alone
        return line

    def put(self, s, p, line):
        node = s["node", p]
        if node in s["creditors"]:
            return self.defer(s, p, "put", line)
        if self.owed(s, p):
            return BLOCKED
        if node != 0 and not s["closed"]:
            s["creditors"] |= {node}
        return perform(s, p, "put", line)

    def call(self, s, p):
        """False if it must wait."""
        op, argument = self.job.call(s, p)
        owed, result = self.owed(s, p), None
        carries = op == "move" and self.without == "only an exit carries"
        if op in ("file", "signal", "kill", "move", "take", "close") and owed and self.without != f"{op} waits" and not carries:
            return False
        is_sole_borrower = s["is_exclusive"] and s["borrower"] == s["node", p]
        takes_file = ["read", None] in self.job.calls[p]
        if op == "move" and is_sole_borrower and takes_file and self.without != "a late count precedes a move":
            return False
        if op == "exit":
            s["dying", p] = "ok" + s["knows", p]
            return True
        if op == "say":
            self.defer(s, p, "say", argument)
        elif op in ("get", "read"):
            result = self.get(s, p, op)
        elif op == "put":
            result = self.put(s, p, argument)
        elif op == "close" and s["creditors"] and self.without != "credit is recalled":
            was_closed, s["closed"] = s["closed"], True
            return not was_closed
        elif op == "kill":
            if alive(s, argument) and not s["dying", argument]:
                s["dying", argument] = "killed"
        else:
            result = perform(s, p, op, argument)
        if result is BLOCKED:
            return False
        if op == "fork" and self.without != "fork passes debt":
            s["debt", argument] = s["debt", p]
        if op == "move" and s["node", p] in s["dead"]:
            end(s, p, "node failure")
        elif carries:
            self.adopt(s, p, owed)
        answer(s, p, result)
        return True

    def finish(self, s, p):
        """False if the exit must wait."""
        parent, node, owed = self.job.parent[p], s["node", p], self.owed(s, p)
        has_parent = parent is not None and alive(s, parent)
        is_local = has_parent and s["node", parent] == node
        heirs = self.job.calls if self.without == "only ended processes' lines" else (p, parent)
        can_carry = has_parent and all(entry.kind == "say" and entry.owner in heirs for entry in owed)
        if self.without == "exit waits":
            owed = ()
        if owed and not is_local and not can_carry:
            return False
        s["phase", p] = "ended"
        s["backlog", node] = tuple(entry._replace(owner=parent) if entry.owner == p else entry
                                   for entry in s["backlog", node])
        if is_local and self.without != "status passes debt":
            s["debt", parent] |= s["debt", p]
        s["reports"] |= {(p, () if is_local else owed)}
        return True

    def report(self, s, report):
        p, carried = report
        s["reports"] -= {report}
        s["status", p] = s["dying", p]
        parent = self.job.parent[p]
        if parent is not None and alive(s, parent):
            self.adopt(s, parent, carried)

    def next_to_arrive(self, backlog):
        """Places in it. The input's counts, the pipe's lines and the client's have three targets."""
        targets = [entry.kind.replace("return", "took") for entry in backlog]
        return {targets.index(target) for target in (targets if self.without == "targets take turns" else targets[:1])}

    def deliver(self, s, node, place):
        backlog = s["backlog", node]
        entry, s["backlog", node] = backlog[place], backlog[:place] + backlog[place + 1:]
        if entry.kind == "return":
            s["input"] = entry.line if s["is_exclusive"] else s["input"]
            s["borrower"], s["is_exclusive"] = None, False
        elif entry.kind == "put":
            perform(s, None, "put", entry.line)
        elif entry.kind == "took":
            s["input"] = s["input"][1:]
        elif entry.name not in s["arrived"] or self.without == "repeats are dropped":
            s["arrived"] |= {entry.name}
            s["history"] += (entry.line,)

    def steps(self, s):
        for p in (p for p in self.job.calls if alive(s, p)):
            t = dict(s)
            if self.finish(t, p) if s["dying", p] else self.call(t, p):
                yield t
        for report in s["reports"]:
            t = dict(s)
            self.report(t, report)
            yield t
        for node in NODES:
            for place in self.next_to_arrive(s["backlog", node]):
                t = dict(s)
                self.deliver(t, node, place)
                yield t
        for node in s["creditors"] if s["closed"] and self.without != "credit is recalled" else ():
            yield {**s, "creditors": s["creditors"] - {node}}
        borrower = s["borrower"]
        if borrower is not None and all(entry.kind != "return" for entry in s["backlog", borrower]):
            yield {**s, ("loan", borrower): (),
                   ("backlog", borrower): s["backlog", borrower] + (Entry(None, None, "return", s["loan", borrower]),)}

    def crash(self, s):
        for node in set(NODES[1:]) - s["dead"] if len(s["dead"]) < self.crashes else ():
            t = {**s, "dead": s["dead"] | {node}, ("backlog", node): (), ("loan", node): ()}
            t["reports"] = frozenset(report for report in s["reports"] if s["node", report[0]] != node)
            for p in self.job.calls:
                if s["node", p] == node and s["phase", p] != "unborn":
                    end(t, p, s["status", p] or "node failure")
            t["creditors"] -= {node}
            if s["borrower"] == node:
                t["borrower"], t["is_exclusive"] = None, False
                t["input"] = () if self.without == "a dead node's loan is kept" else s["input"]
            yield t


def check(text, without=None, crashes=2):
    """Gives the shortest (history, dead nodes) that the reference cannot produce, or None; and the number of states."""
    job = Job(text)
    design = Design(job, without, crashes)
    ends, states = search(job.start, design.steps, design.crash)
    allowed = {dead: reference(job, dead) for dead in {dead for _, dead in ends}}
    wrong = [(history, sorted(dead)) for history, dead in ends if history not in allowed[dead]]
    return min(wrong, key=lambda found: (len(found[0]), found), default=None), states


DEPARTURES = {  # Each rule, and a job that goes wrong without it.
    "exit waits": "R@0: wait A, file status | A<R@1: say last",
    "signal waits": "R@0: pause, say r | A<R@1: say a, signal R",
    "kill waits": "R@0: wait B, say r | A<R@1: say a, kill B | B<R@2: pause",
    "move waits": "R@0: | A<R@1: say a, move 2, say b",
    "file waits": "R@0: wait A, say r | A<R@1: fork B, wait B, file rm | B<A@1: say part",
    "get waits": "R@0: get, say r | A<R@1: say a, get",
    "fork passes debt": "R@0: | A<R@1: say a, fork B, pause | B<A@1: move 2, say b",
    "status passes debt": "R@0: wait P, say r | P<R@1: wait A, move 2, say p | A<P@1: say a",
    "count is a debt": "R@0: wait A, get, say r | A<R@1: get, get, file a",
    "repeats are dropped": "R@0: wait A, say r | A<R@1: say a",
    "only an exit carries": "R@0: wait A, say r | A<R@1: say a, move 2, pause",
    "only ended processes' lines": "R@0: wait A, say r | A<R@1: say a, pause | B<R@2: wait C | C<B@1: say c",
    "a dead node's loan is kept": "R@0: wait A, get, say r | A<R@1: get, pause",
    "targets take turns": "R@0: take, take, say r | A<R@1: put p, say a, put q",
    "credit is recalled": "R@0: take, close, signal A, wait A, say r | A<R@1: put p, pause, put q",
    "a late count precedes a move": "R@0: wait A | A<R@1: read, read, fork B, pause | B<A@1: move 2, say b, read, say c",
    "only a sole holder counts late": "R@0: wait A, read, say r | A<R@1: read, read, file a, pause",
}
OTHERS = [  # The main job's shape; siblings; a loan that meets a fork, a move and a second reader.
    "S@0: wait R, file status | R<S@1: wait A, wait B, say r | A<R@2: wait C, say a | B<R@3: say b | C<A@3: say c",
    "S@0: wait R, file status | R<S@1: wait A, wait B, say r | A<R@2: say a | B<R@2: say b, move 3, say c",
    "R@0: wait A, get, say r | A<R@1: get, fork B, move 2, wait B, get, say a | B<A@1: get, file b",
    "R@0: wait A, wait B, get, say r | A<R@1: get, say a, get, file c | B<R@2: get, say b",
    # A sole borrower's child leaves with the file; the borrower itself does.
    "R@0: wait A | A<R@1: read, read, file a, fork B, pause | B<A@1: move 2, read, say b",
    "R@0: wait A, say r | A<R@1: read, file a, move 2, read",
    # Two writers, one of which moves; a loop from a file to a pipe and the client.
    "R@0: take, take, take, say r | A<R@1: put a, put b, move 2, put c, say d | B<R@3: put e, put f",
    "R@0: take, take, close, wait A, say r | A<R@1: read, put a, read, put b, say c, move 2, read, put d",
]


def random_job(seed):
    """A top process, a parent and two children, on any of the nodes."""
    choice = random.Random(seed)
    labels = iter("abcdefghijklmnopqrstuvwxyz")
    parents = {"P": "R", "A": choice.choice("PPR"), "B": choice.choice("PPR")}
    calls = {p: [] for p in "RPAB"}
    reading = choice.choice(("get", "read"))
    for _ in range(choice.randint(4, 7)):
        p, other = choice.sample("RPAB", 2)
        op = choice.choice(f"say say say put put put {reading} {reading} signal kill move file".split())
        argument = {"signal": other, "kill": other.replace("R", "A"), "move": choice.randint(1, 3), reading: ""}
        if (p, op) != ("R", "move"):
            calls[p].append(f"{op} {argument.get(op, next(labels))}")
        if op == "signal":
            calls[other].append("pause")
        if op == "put" and p != "R":
            calls["R"].append(choice.choice(("take", "take", "close")))
    for child, parent in parents.items():
        forked = choice.randint(0, len(calls[parent]))
        calls[parent].insert(choice.randint(forked, len(calls[parent])), f"wait {child}")
        if choice.random() < 0.25 or (parent == "P" and "fork P" in calls["R"]):
            calls[parent].insert(forked, f"fork {child}")
    heads = {"R": "R@0", **{p: f"{p}<{parent}@{choice.randint(0, 3)}" for p, parent in parents.items()}}
    return " | ".join(f"{heads[p]}: " + ", ".join(calls[p] + ["say end"] * (p == "R")) for p in calls)


def main(random_jobs="3"):
    jobs = [*DEPARTURES.values(), *OTHERS, *map(random_job, range(int(random_jobs)))]
    failures = states = 0
    for job in jobs:
        wrong, searched = check(job)
        states += searched
        if wrong:
            failures += 1
            print(f"WRONG: {job}\n  seen {' '.join(wrong[0])}, dead {wrong[1]}", flush=True)
    print(f"{len(jobs)} jobs, {states:,} states, {failures} wrong")
    for rule, job in DEPARTURES.items():
        wrong, _ = check(job, rule, 1)
        failures += not wrong
        print(f"without '{rule}':", f"seen {' '.join(wrong[0])}, dead {wrong[1]}" if wrong else "NOT CAUGHT")
    return failures != 0


if __name__ == "__main__":
    sys.exit(main(*sys.argv[1:]))
