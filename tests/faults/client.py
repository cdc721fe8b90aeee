"""Clients that record what they ask of the cluster and what comes back. They know only the `vp` command."""
import collections
import itertools
import json
import os
import signal
import subprocess
import tempfile
import threading
import time
from pathlib import Path

from history import now

BUILD = Path(__file__).resolve().parents[2] / "build"
VP = os.environ.get("VP", str(BUILD / "bin/vp"))
WITNESS = str(Path(VP).with_name("witness"))
FALSE_CLOCK = Path(VP).with_name("false_clock.so")
RETRYABLE = 75


class OutOfPatience(Exception):
    """The faults ended long ago, and this is still not done."""


def through(node):
    return {**os.environ, "VP_NODE": str(node)} if node else None


def vp(*words, node=None, **options):
    """A command that is not itself being judged."""
    options = {"capture_output": True, "text": True, "env": through(node), **options}
    return subprocess.run([VP, *map(str, words)], stdin=subprocess.DEVNULL, **options)


def must(*words, **options):
    done = vp(*words, **options)
    if done.returncode != 0:
        raise RuntimeError(f"vp {words} gave {done.returncode}: {done.stderr}")
    return done.stdout


class Clients:
    """What all the clients of a campaign share. While faults go on, they wait for as long as it takes."""

    def __init__(self, history, nodes):
        self.history, self.nodes = history, nodes
        self.deadline = float("inf")
        self.heard = set()  # The words that any process has said.

    def until(self, probe, what, pause=0.02):
        while not (value := probe()):
            if now() > self.deadline:
                raise OutOfPatience(what)
            time.sleep(pause)
        return value

    def call(self, words, node, abandon_after=None):
        """Runs one command, and gives its status (None if it was abandoned), stdout and stderr."""
        with subprocess.Popen([VP, *map(str, words)], env=through(node), text=True, stdin=subprocess.DEVNULL,
                              stdout=subprocess.PIPE, stderr=subprocess.PIPE) as process:
            while True:
                try:
                    output, complaint = process.communicate(timeout=abandon_after or 1)
                    return process.returncode, output, complaint
                except subprocess.TimeoutExpired:
                    if abandon_after:
                        process.kill()
                        return None, "", ""
                    if now() > self.deadline:
                        process.kill()
                        raise OutOfPatience(f"vp {words}") from None


class Run:
    """One `vp run`, with every line that it prints and every call that is made about its job."""
    COUNTED = (b"up", b"ready")  # A shot's thousands of bare lines are only counted.
    _numbers = itertools.count(1)

    def __init__(self, clients, rng, kind, words, node=None, **facts):
        self.clients, self.rng, self.number = clients, rng, next(self._numbers)
        self.node = node or rng.choice(clients.nodes)
        self.job, self.said, self.counts = None, collections.defaultdict(list), collections.Counter()
        self.last_heard, self.last_line = now(), None
        self.note("run", kind=kind, node=self.node, **facts)
        self._stderr = tempfile.TemporaryFile()
        self.process = subprocess.Popen([VP, "run", *map(str, words)], env=through(self.node), cwd="/",
                                        stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, stderr=self._stderr,
                                        start_new_session=True)
        self._reader = threading.Thread(target=self._read, daemon=True)
        self._reader.start()

    def note(self, event, **fields):
        self.clients.history.add(event, run=self.number, **fields)

    def _read(self):
        rest = b""
        while chunk := self.process.stdout.read1(1 << 18):
            *lines, rest = (rest + chunk).split(b"\n")
            self.last_heard = now()
            for line in self.COUNTED:
                self.counts[line.decode()] += lines.count(line)
            texts = [line.decode(errors="replace") for line in lines if line not in self.COUNTED]
            if texts:
                self.note("output", lines=texts)
                self.last_line = texts[-1]
            for words in map(str.split, texts):
                if words[:1] == ["shot"]:
                    self.job = int(words[1])
                elif len(words) > 2 and words[0].isdigit() and words[2] != "tick":
                    self.said[words[2]].append((int(words[0]), *words[3:]))
                    self.clients.heard.add(words[2])
                    if words[2] == "leader":
                        self.job = int(words[0])
        self.process.wait()
        self._stderr.seek(0)
        self.note("end", status=self.process.returncode, counts=self.counts, unfinished_line=rest.decode(),
                  stderr=self._stderr.read(1000).decode(errors="replace"))
        self.process.stdout.close()
        self._stderr.close()

    def ended(self):
        return not self._reader.is_alive()

    def until(self, probe, what):
        """Waits for `probe`, and says whether the job is still running."""
        self.clients.until(lambda: probe() or self.ended(), f"run {self.number}: {what}")
        return not self.ended()

    def speakers(self, word):
        return [entry[0] for entry in list(self.said[word])]

    def ask(self, op, *words, node=None, digest=len, abandon_after=None, **facts):
        """One recorded call, through any node. Gives its status, and its rows if it is a listing."""
        start, node = now(), node or self.rng.choice(self.clients.nodes)
        status, output, complaint = self.clients.call([op, *words], node, abandon_after)
        rows = json.loads(output) if output.startswith("[") else None
        self.note("call", op=op, start=start, node=node, status=status, stderr=complaint[:300],
                  result=None if rows is None else digest(rows), **facts)
        return status, rows

    def insist(self, op, *words, **how):
        """Repeats a call until its answer is final."""
        def final():
            status, rows = self.ask(op, *words, **how)
            return (status, rows) if status != RETRYABLE or rows is not None else None
        return self.clients.until(final, f"run {self.number}: vp {op} {words}", pause=0.2)

    def listing(self, **facts):
        def digest(rows):
            if len(rows) > 1000:  # Of a shot, only what the checks need.
                return {"size": len(rows), "distinct": len({row["pid"] for row in rows})}
            return [[row[name] for name in ("pid", "ppid", "pgid", "job", "node", "origin", "state")] for row in rows]
        return self.insist("ps", "--job", self.job, "--json", digest=digest, **facts)[1] or []

    def press(self, number=signal.SIGINT):
        self.note("press", signal=number.name, counts=self.counts, last_heard=self.last_heard)
        self.process.send_signal(number)

    def finish(self):
        """Waits for the prompt, then asks others what became of the job."""
        self.until(lambda: False, "the prompt")
        if self.job:
            if self.process.returncode >= 0:
                self.listing(afterwards=True)
            self.insist("wait", self.job, "--json")


class Mover:
    """A steady stream of moves through one `vp migrate -`, aimed at the processes that workloads name."""

    def __init__(self, clients, rng, per_minute, offer):
        self.clients, self.rng, self.pause, self.offer = clients, rng, 60 / per_minute, offer
        self.targets, self._asked, self._stopping = {}, collections.defaultdict(collections.deque), False
        self._process = subprocess.Popen([VP, "migrate", "-"], text=True, bufsize=1, stdin=subprocess.PIPE,
                                         stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self._threads = [threading.Thread(target=work, daemon=True) for work in (self._ask, self._read)]
        for thread in self._threads:
            thread.start()

    def _ask(self):
        due = now()
        while not self._stopping:
            due += self.pause
            time.sleep(max(0, due - now()))
            choices = [(run, pids) for run, pids in list(self.targets.items()) if pids]
            if choices:
                run, pids = self.rng.choice(choices)
                pid, node = self.rng.choice(pids), self.rng.choice(self.clients.nodes)
                self._asked[pid].append((run, now()))
                print(pid, node, file=self._process.stdin)
                self.offer("move destination", node)
        self._process.stdin.close()

    def _read(self):
        for pid, node, answer in map(str.split, self._process.stdout):
            run, start = self._asked[int(pid)].popleft()
            self.clients.history.add("move", run=run, start=start, pid=int(pid), node=int(node), answer=answer)

    def finish(self):
        self._stopping = True
        try:
            self.clients.until(lambda: not self._threads[1].is_alive(), "answers to moves")
        finally:
            self._process.kill()
        if unanswered := sum(map(len, self._asked.values())):
            raise OutOfPatience(f"vp migrate ended with {unanswered} moves unanswered")
