"""Faults, singly and overlapping. It signals the daemons that `vp cluster status` names, and cuts with `vp cluster`."""
import contextlib
import itertools
import json
import os
import resource
import signal
import subprocess
import threading
import time
from pathlib import Path

from census import descendants
from client import FALSE_CLOCK, must, vp
from history import now

# The moments that workloads offer. The other aims need no workload.
MOMENTS = ("origin", "origin and surrogate", "group leader", "move source", "move destination", "relay",
           "client's node", "mid-launch", "mid-Ctrl-C")
ON_ONE_MACHINE = ("crash", "crash", "restart", "short pause", "long pause")
NODE_FAULTS = (*ON_ONE_MACHINE, "partition", "one-way partition", "broken link", "delay", "loss")
# In each round, on top of the faults that are counted, so that they take the place of no silent crash.
EXTRA_FAULTS = ("no data path", "daemon dies", "daemon dies", "daemon dies")
RESTART_PATIENCE = 600  # Seconds.
ETCD = ("etcd1", "etcd2", "etcd3")


def listed(nodes):
    return ",".join(map(str, nodes))


def daemons():
    """Each node's and etcd member's PID, or None."""
    return {row["node"] or row["name"]: row["pid"] for row in json.loads(must("cluster", "status", "--json"))}


def surrogate_of(origin, nodes):
    """No command names a surrogate, so this repeats the core's choice. If they came to differ, only the aim would suffer."""
    def score(node):
        x = origin << 16 | node
        x = (x ^ x >> 31) * 0x9e3779b97f4a7c15 % 2 ** 64
        x = (x ^ x >> 29) * 0xbf58476d1ce4e5b9 % 2 ** 64
        return x ^ x >> 32
    return max(nodes, key=score)


def is_running(pid):
    try:
        return Path(f"/proc/{pid}/stat").read_text().rpartition(") ")[2][0] != "Z"
    except OSError:
        return False


class Nemesis:
    def __init__(self, history, rng, spared, folder):
        self.history, self.rng, self.spared, self.folder = history, rng, set(spared), folder
        self.pids = daemons()
        self.nodes = [name for name in self.pids if name not in ETCD]
        self.coordinators, self.count = [], 0
        self._lock, self._network_lock = threading.Lock(), threading.Lock()
        self._busy, self._paused, self._cuts, self._armed, self._threads = set(), set(), [], {}, []
        self._with_false_clock = set()

    # Choosing

    def campaign(self, faults, seconds, wide=True):
        """Bursts of overlapping faults, and between them a lull with a single one. `wide` adds those of the whole cluster."""
        deck, start, first = [], now(), self.count
        rounds = max(1, round(seconds / 30))
        wide_faults = [self._tenth, self._lose_quorum, self._stall, self._two_coordinators, self._coordinator_and_etcd]
        self.rng.shuffle(wide_faults)
        self.strike("crash", "any", self._some(self.nodes, 1))  # Every node still has its canary, so this one is timed.
        for turn in range(rounds):
            begin, length = start + seconds * turn / rounds, seconds / rounds
            wanted = first + -(-faults * (turn + 1) // rounds)
            gap = 0.5 * length / max(1, wanted - self.count)
            if wide:
                threading.Timer(self.rng.uniform(0, 0.4 * length), wide_faults[turn % len(wide_faults)]).start()
            for kind in EXTRA_FAULTS if wide else EXTRA_FAULTS[1:]:
                threading.Timer(self.rng.uniform(0, 0.5 * length), self._extra, [kind, wide]).start()
            while self.count < wanted:
                deck = deck or self._shuffled_deck(wide)
                deck.pop()()
                time.sleep(gap * self.rng.uniform(0.2, 1.6))
            self._armed.clear()
            time.sleep(max(0, begin + length - now()))
        self.settle()

    def _shuffled_deck(self, wide):
        rng = self.rng
        if not wide:
            return [lambda: self.strike(rng.choice(ON_ONE_MACHINE), "any", [rng.choice(self.nodes)])]
        deck = [lambda aim=aim: self._armed.update({aim: rng.choice(NODE_FAULTS)}) for aim in MOMENTS]
        deck += [lambda kind=kind: self.strike(kind, "any", [rng.choice(self.nodes)])
                 for kind in (*NODE_FAULTS, "full disk")]
        deck += [lambda: self.strike(rng.choice(NODE_FAULTS), "coordinator", self._some(self.coordinators, 1)),
                 lambda: self.strike("clock jump", "any", self._some(self._with_false_clock, 1)),
                 lambda: self.strike(rng.choice(("crash", "long pause", "wipe", "full disk")), "etcd leader",
                                     self._etcd_leader())]
        rng.shuffle(deck)
        return deck

    def _some(self, names, count):
        names = sorted(set(names) - self.spared - self._busy)
        return self.rng.sample(names, min(count, len(names)))

    def _etcd_leader(self):
        if not self._busy.isdisjoint(ETCD):
            return []
        done = subprocess.run(["etcdctl", "--endpoints", listed(f"unix://{name}:2379" for name in ETCD), "endpoint",
                               "status", "-w", "json"], cwd=self.folder / "private", capture_output=True, text=True)
        return [name for row in json.loads(done.stdout or "[]") or [] for name in ETCD
                if name in row["Endpoint"] and row["Status"]["header"]["member_id"] == row["Status"].get("leader")]

    def offer(self, aim, node):
        """A workload says that `node` is, just now, what `aim` names."""
        if node in self.pids and node not in self.spared and (kind := self._armed.pop(aim, None)):
            if aim == "origin and surrogate":  # The surrogate is struck as it takes over.
                self.strike("crash", "origin", [node])
                heir = surrogate_of(node, set(self.nodes) - self._busy)
                self._in_background(lambda: (time.sleep(4.2), self.strike(kind, "surrogate", [heir])))
            else:
                self.strike(kind, aim, [node])

    def _extra(self, kind, wide):
        aim = self.rng.choice(("any", "coordinator", self.rng.choice(MOMENTS))) if wide else "any"
        if aim in MOMENTS:
            self._armed.setdefault(aim, kind)
        else:
            self.strike(kind, aim, self._some(self.coordinators if aim == "coordinator" else self.nodes, 1))

    def _tenth(self):
        self.strike(self.rng.choice(("crash", "partition", "long pause")), "a tenth",
                    self._some(self.nodes, max(2, len(self.nodes) // 10)))

    def _lose_quorum(self):
        self.strike(self.rng.choice(("crash", "long pause")), "etcd's quorum", self._some(ETCD, 2))

    def _two_coordinators(self):
        self.strike(self.rng.choice(("crash", "partition")), "two coordinators", self._some(self.coordinators, 2))

    def _coordinator_and_etcd(self):
        self.strike("crash", "coordinator and etcd leader",
                    self._some(self.coordinators, 1) + self._some(self.nodes, 1) + self._etcd_leader())

    def _stall(self):
        self._begin("stall", "everything", list(self.pids), self._stalled(), self.rng.uniform(5, 12))

    # Striking

    def strike(self, kind, aim, names):
        """Begins the fault before it returns, and ends it later. Nothing is under two faults at once, but for a stall."""
        with self._lock:
            names = sorted(set(names) - self.spared - self._busy, key=str)
            self._busy.update(names)
        if not names:
            return
        rng, where = self.rng, listed(names)
        far = self._half(names) if kind == "broken link" else []
        fault, seconds = {
            "crash": lambda: (self._crashed(names), rng.uniform(5, 11)),
            "daemon dies": lambda: (self._crashed(names, announced=True), rng.uniform(0, 8)),
            "restart": lambda: (self._crashed(names), rng.uniform(0, 2)),
            "wipe": lambda: (self._crashed(names, "--wipe"), rng.uniform(0, 3)),
            "short pause": lambda: (self._frozen(names), rng.uniform(0.2, 2)),
            "long pause": lambda: (self._frozen(names), rng.uniform(3, 9)),
            "partition": lambda: (self._cut("partition", where), rng.uniform(1, 9)),
            "one-way partition": lambda: (self._cut("partition", where, "--one-way"), rng.uniform(1, 9)),
            "broken link": lambda: (self._cut("partition", where, "--from", listed(far)), rng.uniform(2, 9)),
            "no data path": lambda: (self._cut("partition", where, "--data-only", *rng.choice(((), ("--one-way",)))),
                                     rng.uniform(2, 14)),
            "delay": lambda: (self._cut("degrade", where, "--delay", rng.choice((20, 100, 400))), rng.uniform(2, 9)),
            "loss": lambda: (self._cut("degrade", where, "--loss", rng.choice((5, 20, 40))), rng.uniform(2, 9)),
            "full disk": lambda: (self._unable_to_write(names), rng.uniform(3, 9)),
            "clock jump": lambda: (self._clock_moved(names), rng.uniform(2, 9)),
        }[kind]()
        self._begin(kind, aim, names, fault, seconds, far)

    def _half(self, names):
        """The far side of a partial partition. It spares the coordinators, whose loss would make it a full one."""
        others = sorted(set(self.nodes) - {*names, *self.coordinators} - self.spared)
        return self.rng.sample(others, (len(others) + 1) // 2)

    def _begin(self, kind, aim, names, fault, seconds, far=()):
        start, stack = now(), contextlib.ExitStack()
        self.count += kind not in EXTRA_FAULTS
        stack.enter_context(fault)

        def end():
            time.sleep(seconds)
            stack.close()
            self.history.add("fault", kind=kind, aim=aim, start=start, nodes=[n for n in names if n not in ETCD],
                             etcd=[name for name in names if name in ETCD], far=list(far))
            if kind != "stall":
                self._busy.difference_update(names)
        self._in_background(end)

    def _in_background(self, work):
        thread = threading.Thread(target=work, daemon=True)
        thread.start()
        self._threads.append(thread)

    def settle(self):
        while self._threads:
            self._threads.pop().join()
        self.note_deaths(self.pids)

    def note_deaths(self, names):
        for name in names:
            if not is_running(self.pids[name]):
                self.history.add("daemon died", name=name)

    def _signal(self, names, number):
        for name in names:
            with contextlib.suppress(ProcessLookupError):
                os.kill(self.pids[name], number)

    def _own_processes(self, names, kinds):
        """Those that these daemons have started, parents first."""
        return (pid for name in names for pid, kind in descendants(self.pids[name]) if kind in kinds)

    def _restart(self, names, *options):
        plain = [name for name in names if name not in self._with_false_clock]
        batches = [(plain, None)] + [([name], self._false_clock(name)) for name in names if name not in plain]
        for batch, environment in batches:
            deadline = now() + RESTART_PATIENCE
            while batch and (done := vp("cluster", "restart", *options, *batch, "--no-wait", env=environment)).returncode != 0:
                if now() > deadline:
                    return self.history.add("hang", what=f"a restart of {batch}: {done.stderr}")
                time.sleep(1)  # An etcd member can be replaced only while the other two run.
        found = daemons()
        self.pids.update({name: found[name] or self.pids[name] for name in names})

    @contextlib.contextmanager
    def _crashed(self, names, *options, announced=False):
        self.note_deaths(names)
        self._signal(names, signal.SIGKILL if announced else signal.SIGSTOP)
        if not announced:  # It has stopped at the moment aimed at, and `vp cluster kill` keeps its death a secret.
            must("cluster", "kill", *names)
        yield
        self._restart(names, *options)

    @contextlib.contextmanager
    def _frozen(self, names):
        self._paused.update(names)
        self._signal(names, signal.SIGSTOP)
        if self.count % 2:  # The fence must hold all the same, and they must come back by themselves.
            for pid in self._own_processes(names, ("vpd-spawner", "vpd-agent")):
                with contextlib.suppress(ProcessLookupError):
                    os.kill(pid, signal.SIGSTOP)
        yield
        self._paused.difference_update(names)
        self._signal(names, signal.SIGCONT)

    @contextlib.contextmanager
    def _stalled(self):
        self._signal(self.pids, signal.SIGSTOP)
        yield
        self._signal([name for name in self.pids if name not in self._paused], signal.SIGCONT)

    @contextlib.contextmanager
    def _cut(self, *words):
        with self._network_lock:
            must("cluster", *words)
            self._cuts.append(words)
        yield
        with self._network_lock:  # Healing undoes every cut, so the others are made again.
            self._cuts.remove(words)
            must("cluster", "heal")
            for other in self._cuts:
                must("cluster", *other)

    @contextlib.contextmanager
    def _unable_to_write(self, names):
        """Every write to a file fails, which needs no privilege. etcd's answer to that is to exit."""
        def limit(size):
            agents = self._own_processes(names, ("vpd-spawner", "vpd-agent", "vpd-helper"))
            for pid in itertools.chain((self.pids[name] for name in names), agents):
                with contextlib.suppress(ProcessLookupError, PermissionError):
                    resource.prlimit(pid, resource.RLIMIT_FSIZE, (size, resource.RLIM_INFINITY))
        limit(0)
        yield
        limit(resource.RLIM_INFINITY)
        self._restart([name for name in names if name in ETCD])

    def _clock_link(self, node):
        return self.folder.parent / f"clock-{node}"

    def _false_clock(self, node):
        return {**os.environ, "LD_PRELOAD": str(FALSE_CLOCK), "FALSE_CLOCK": str(self._clock_link(node))}

    def give_false_clocks(self, nodes):
        """Starts these nodes again with false_clock.c, so that their wall clocks can jump and the machine's need not."""
        assert FALSE_CLOCK.exists(), f"clock jumps need {FALSE_CLOCK}"
        self._with_false_clock.update(nodes)
        for node in nodes:
            must("cluster", "restart", node, env=self._false_clock(node))
        self.pids = daemons()

    @contextlib.contextmanager
    def _clock_moved(self, names):
        for node in names:
            self._clock_link(node).symlink_to(str(self.rng.choice((30, -30, 7200, -7200))))
        yield
        for node in names:
            self._clock_link(node).unlink()
