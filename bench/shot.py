"""A shot, the systems that it runs on, and the checks on its answers."""
import collections
import json
import math
import os
import shlex
import signal
import subprocess
import threading
import time
from pathlib import Path

SCRIPT = str(Path(__file__).with_name("shot.sh"))
RETRYABLE, LOST = 75, 137
now = time.monotonic


def require(condition: object, complaint: str) -> None:
    if not condition:
        raise SystemExit(f"FAILED: {complaint}")


def zipf(rng, total, parts, skew=1.0):
    weights = [rank ** -skew for rank in range(1, parts + 1)]
    unit = (total - parts) / sum(weights)
    sizes = [1 + int(weight * unit) for weight in weights]
    sizes[0] += total - sum(sizes)
    rng.shuffle(sizes)
    return sizes


def digest(statuses):
    value = 0
    for status in statuses:
        value = (value * 31 + status) % 1000003
    return value


def spread(seconds):
    ms = sorted(round(s * 1000, 2) for s in seconds)
    p99 = ms[math.ceil(len(ms) * 0.99) - 1] if len(ms) >= 100 else None
    return {"n": len(ms), "p50": ms[len(ms) // 2], "p99": p99, "max": ms[-1]} if ms else None


class Cluster:
    def __init__(self, vp, run_options):
        self.vp, self.launcher = vp, [vp, "run", *run_options]
        self.nodes = [row["node"] for row in self.ask("nodes") if row["state"] == "up"]

    def ask(self, *words, node=None):
        environment = dict(os.environ, VP_NODE=str(node)) if node else None
        for _ in range(30):
            done = subprocess.run([self.vp, *map(str, words), "--json"], capture_output=True, timeout=120,
                                  env=environment)
            if done.returncode != RETRYABLE:
                break
            time.sleep(0.5)
        require(done.returncode == 0, f"vp {words}: {done.stderr!r}")
        return json.loads(done.stdout)

    def do(self, *words):
        done = subprocess.run([self.vp, *map(str, words)], capture_output=True, timeout=120)
        require(done.returncode == 0, f"vp {words}: {done.stderr!r}")

    def job_of(self, pid):
        return self.ask("ps", "--pid", pid)[0]["job"]

    def processes(self, job):
        return self.ask("ps", "--job", job)

    def interrupt(self, shot):
        shot.process.send_signal(signal.SIGINT)


class Linux:
    """One kernel: a job is a session, and Ctrl-C is a signal to each of its groups."""
    launcher, nodes = ["bash", "--posix"], []

    def job_of(self, pid):
        return pid

    def processes(self, job):
        rows = []
        for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
            try:
                if os.getsid(pid) == job:
                    rows.append({"pid": pid, "pgid": os.getpgid(pid)})
            except ProcessLookupError:
                pass
        return rows

    def interrupt(self, shot, sig=signal.SIGINT):
        for group in {row["pgid"] for row in shot.rows}:
            os.killpg(group, sig)


def script_with(worker):
    """The shot's command, with a real program in place of the workers that only say "up" and sleep."""
    text, plain = Path(SCRIPT).read_text(), 'echo "up"; exec sleep 86400'
    require(plain in text, "shot.sh has no plain worker")
    return "-c", text.replace(plain, f"exec {shlex.quote(os.path.abspath(worker))}"), "shot.sh"


class Shot:
    def __init__(self, system, rng, workers, groups, entry=None, worker=None, script=None):
        self.system, self.seed, self.sizes = system, rng.randrange(10007), zipf(rng, workers, groups)
        self.counts, self.reports, self.changed = collections.Counter(), [], threading.Condition()
        self.rows, self.pid, self.job, self.closed, self.entry = [], None, None, False, entry
        self.progress = []  # For each read of the output: when, and how many workers and reports there were by then.
        environment = dict(os.environ, **({"VP_NODE": str(entry)} if entry else {}))
        script = script or (script_with(worker) if worker else [SCRIPT])
        self.started = now()
        self.process = subprocess.Popen(
            [*system.launcher, *script, str(self.seed), *map(str, self.sizes)], env=environment,
            stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, start_new_session=True)
        threading.Thread(target=self.read, daemon=True).start()

    def read(self):
        rest = b""
        while chunk := self.process.stdout.read1(1 << 18):
            *lines, rest = (rest + chunk).split(b"\n")
            with self.changed:
                for line, times in collections.Counter(lines).items():
                    if line in (b"up", b"ready"):
                        self.counts[line] += times
                    elif line.startswith(b"shot "):
                        self.pid = int(line.split()[1])
                    else:
                        self.reports += [line.decode()] * times
                self.progress.append((now(), self.counts[b"up"], len(self.reports)))
                self.changed.notify_all()
        self.process.stdout.close()
        with self.changed:
            self.closed = True
            self.changed.notify_all()

    def until(self, condition, what):
        with self.changed:
            self.changed.wait_for(lambda: condition() or self.closed, 300)
            require(condition(), f"{what}: saw only {dict(self.counts)} and {self.reports[:3]}")

    def launched(self):
        workers, parents = sum(self.sizes), len(self.sizes) + 1
        self.until(lambda: self.counts[b"up"] >= workers and self.counts[b"ready"] >= parents, "launch")
        return now() - self.started

    def look(self):
        self.job = self.system.job_of(self.pid)
        self.rows = self.system.processes(self.job)

    def stop(self):
        took = self.finish(self.press())
        self.verify_gone()
        return took

    def press(self):
        self.watchdog = threading.Timer(60, self.process.kill)
        self.watchdog.daemon = True
        self.watchdog.start()
        pressed = now()
        self.system.interrupt(self)
        return pressed

    def finish(self, pressed):
        status = self.process.wait()
        self.watchdog.cancel()
        require(status == 130, f"the shot ended with {status}, not 130")
        self.until(lambda: self.closed, "end of output")
        return now() - pressed

    def verify_gone(self):
        left = self.system.processes(self.job)
        require(not left, f"{len(left)} processes outlived the prompt, such as {left[:2]}")

    def kind(self, worker):
        return (worker * 7919 + self.seed) % 10007

    def workers_of(self, group):
        first = sum(self.sizes[:group])
        return range(first, first + self.sizes[group])

    def verify(self, lost_workers=(), lost_groups=()):
        """The lost are those that a node took with it: workers by number, and groups by their leader."""
        def status(k):
            kind = self.kind(k)
            return LOST if k in lost_workers else {0: kind % 100 + 1, 1: kind % 100 + 1, 2: kind % 100}.get(kind % 20, 130)

        groups, workers = range(len(self.sizes)), sum(self.sizes)
        wanted = [f"collected shot {len(groups)} {digest(LOST if g in lost_groups else g % 100 for g in groups)}"]
        wanted += [f"collected {g} {self.sizes[g]} {digest(map(status, self.workers_of(g)))}"
                   for g in groups if g not in lost_groups]
        require(sorted(self.reports) == sorted(wanted), f"wrong statuses: {sorted(set(self.reports) ^ set(wanted))[:4]}")
        require(self.counts[b"up"] == workers, f"{self.counts[b'up']} workers started, not {workers}")

    def verify_spread(self):
        home = {row["pid"]: row["node"] for row in self.rows}
        away = sum(home.get(row["ppid"]) != row["node"] for row in self.rows)
        used, room = len(set(home.values())), min(len(self.system.nodes), len(home) // 4)
        require(len(home) >= 0.9 * sum(self.sizes), f"ps lists only {len(home)} processes")
        require(2 * away >= len(home), f"only {away} of {len(home)} processes are away from their parent")
        require(2 * used >= room, f"the shot runs on only {used} nodes")
        fullest = max(collections.Counter(home.values()).values())
        require(fullest <= 10 * len(home) / used, f"one node holds {fullest} of the shot's processes")


class Mover:
    """Aims every move at the shot that is about to be stopped, a third of them at its parents."""

    def __init__(self, cluster, rng, per_minute):
        self.nodes, self.rng, self.per_second = cluster.nodes, rng, per_minute / 60
        self.outcomes, self.asked = collections.Counter(), 0
        self.process = subprocess.Popen([cluster.vp, "migrate", "-"], stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True)
        self.reader = threading.Thread(target=self.read, daemon=True)
        self.reader.start()

    def read(self):
        for line in self.process.stdout:
            self.outcomes[line.split()[2]] += 1

    def ask_for(self, count, everyone, parents):
        self.asked += count
        for _ in range(count):
            pid = self.rng.choice(self.rng.choice((parents, everyone, everyone)))
            print(pid, self.rng.choice(self.nodes), file=self.process.stdin)
        self.process.stdin.flush()

    @staticmethod
    def targets(shot):
        return [row["pid"] for row in shot.rows], [row["pid"] for row in shot.rows if row["pid"] == row["pgid"]]

    def shake(self, shot, seconds):
        """Steady moves, then a second's worth at once, so that Ctrl-C meets moves in flight."""
        targets = self.targets(shot)
        for _ in range(round(seconds * 10)):
            self.ask_for(math.ceil(self.per_second / 10), *targets)
            time.sleep(0.1)
        self.ask_for(math.ceil(self.per_second), *targets)

    def finish(self, at_least):
        self.process.stdin.close()
        self.reader.join(60)
        require(self.outcomes["ok"] + self.outcomes["gone"] == self.asked,
                f"{self.asked} moves were asked for, and the answers were {dict(self.outcomes)}")
        require(self.outcomes["ok"] >= at_least, f"too few moves completed: {dict(self.outcomes)}")
        return dict(self.outcomes)
