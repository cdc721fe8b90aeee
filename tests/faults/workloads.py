"""What the clients do. Each episode is one job from start to end, and offers the nemesis its tender moments."""
import signal
import threading
import time
from pathlib import Path

from client import WITNESS, Run
from history import now

SCRIPTS = Path(__file__).resolve().with_name("scripts")
SHOT = Path(__file__).resolve().parents[2] / "bench/shot.sh"
# Each sender has signals of its own, so that a receiver's record can be sorted by sender.
CLIENT_SIGNALS, PROCESS_SIGNALS = ("USR1", "USR2", "ALRM"), ("URG", "VTALRM", "PROF")
# No check depends on how fast a loaded machine runs traps, so the grace is out of the way.
NO_GRACE = ("--grace", 3600)
RELAY_BLOCK = 32  # A group signal passes through the first node of each such block.


def uneven(rng, total, parts, skew=1.0):
    weights = [rank ** -skew for rank in range(1, parts + 1)]
    sizes = [max(1, round(total * weight / sum(weights))) for weight in weights]
    rng.shuffle(sizes)
    return sizes


def talkative_shot():
    """The main job's script, whose parents also name each child that did not simply die of SIGINT."""
    text, wait = SHOT.read_text(), 'wait "$pid"\n'
    assert text.count(wait) == 1
    tell = '{ s=$?; [ $s = 130 ] || echo "status $1 $count $s $WAIT_REASON"; }\n'
    return text.replace(wait, wait + tell).replace("hash * 31 + $?", "hash * 31 + s")


class Episodes:
    def __init__(self, clients, mover, offer, stopping, rng):
        self.clients, self.mover, self.offer, self.stopping, self.rng = clients, mover, offer, stopping, rng

    def _run(self, kind, *words, **facts):
        return Run(self.clients, self.rng, kind, words, **facts)

    def _shake(self, run, pids):
        self.mover.targets[run.number] = pids

    def _finish(self, run):
        run.until(lambda: False, "the prompt")
        self.mover.targets.pop(run.number, None)
        run.finish()

    def _offer_parts(self, run, rows):
        if not rows:
            return
        row = self.rng.choice(rows)
        self.offer("origin", row["origin"])
        self.offer("origin and surrogate", row["origin"])
        self.offer("client's node", run.node)
        self.offer("group leader", next((other["node"] for other in rows if other["pid"] == row["pgid"]), None))

    def _offer_relay(self, rows):
        if rows:
            self.offer("relay", max(1, self.rng.choice(rows)["node"] // RELAY_BLOCK * RELAY_BLOCK))

    def _interrupt(self, run, rows):
        run.press()
        if rows:
            self.offer("mid-Ctrl-C", self.rng.choice((run.node, self.rng.choice(rows)["node"])))
            self._offer_relay(rows)

    def _await_crowd(self, run):
        """Its rows, once each living process has spoken. Nodes may die meanwhile, so counting will not do."""
        def launched():
            members, parents = set(run.speakers("born")), set(run.speakers("ready"))
            rows = run.listing()
            return [rows] if all(row["pid"] in members | parents or row["ppid"] in members or row["state"] == "zombie"
                                 or row["command"].startswith("sleep") for row in rows) else None
        return self.clients.until(launched, f"run {run.number}: the launch", pause=0.3)[0]

    def _signal(self, run, name, target):
        """One signal from outside. Its client is sometimes killed, and sometimes repeats a call that succeeded."""
        request = f"{run.number}-{self.rng.getrandbits(48)}"
        where = ("--job", run.job) if target == "job" else ("--", target)
        words, facts = ("kill", "-s", name, "--request-id", request, *where), {
            "signal": name, "target": target, "request": request}
        if self.rng.random() < 0.15:
            run.ask(*words, abandon_after=self.rng.uniform(0.002, 0.02), **facts)
        if run.insist(*words, **facts)[0] == 0 and self.rng.random() < 0.2:
            run.insist(*words, **facts)

    def crowd(self):
        rng = self.rng
        sizes = uneven(rng, rng.choice((8, 20, 60)), rng.randint(2, 5))
        run = self._run("crowd", *NO_GRACE, SCRIPTS / "crowd.sh", WITNESS, *sizes)
        if not run.until(lambda: run.job, "its first line"):
            return run.finish()
        self.offer("mid-launch", run.node)
        rows = self._await_crowd(run)
        members = list(run.said["born"])
        if members:
            self._shake(run, run.speakers("born") + run.speakers("ready"))
            targets = [pid for pid, _ in members] + [-int(group) for _, group in members]
            plan = [word for _ in range(25) for word in (rng.choice(PROCESS_SIGNALS), rng.choice(targets))]
            sender = self._run("sender", *rng.choice(([SCRIPTS / "sender.sh"], [WITNESS, "send"])), *plan,
                               aims_at=run.number)
            sender.until(lambda: sender.job, "its first line")
            self._shake(sender, [sender.job] if sender.job else [])
            for step in range(20):
                if step % 7 == 0:
                    rows = run.listing()
                    self._offer_parts(run, rows)
                threading.Timer(0.005, self._offer_relay, [rows]).start()
                self._signal(run, rng.choice(CLIENT_SIGNALS), rng.choice((*rng.choices(targets, k=4), "job")))
                if self.stopping.wait(0.1):
                    break
            self._finish(sender)
        self._interrupt(run, rows)
        self._finish(run)

    def pinned_crowd(self, home):
        """The balancer leaves it alone, so the record tells where each member was, and only that node's fault excuses it."""
        run = Run(self.clients, self.rng, "crowd", [*NO_GRACE, "--place", "here", SCRIPTS / "crowd.sh", WITNESS, 4, 4],
                  node=home, pinned=True)
        if run.until(lambda: len(run.said["born"]) == 8, "the launch"):
            run.listing()
            for pid in run.speakers("born"):
                node = self.rng.choice(self.clients.nodes)
                run.ask("migrate", pid, node, node=home, pid=pid, destination=node)
            self.stopping.wait(2)
            run.press()
        self._finish(run)

    def family(self):
        run = self._run("family", "--place", "random", WITNESS, "family", 3)
        while run.until(lambda known=len(run.said["born"]): len(run.said["born"]) > known, "its end"):
            self._shake(run, [run.job, *run.speakers("born")[-4:]])
        self._finish(run)

    def hoppers(self):
        routes = [" ".join(map(str, self.rng.choices(self.clients.nodes, k=20))) for _ in range(4)]
        run = self._run("hoppers", "--place", "here", SCRIPTS / "hoppers.sh", *routes)
        if not run.until(lambda: run.job, "its first line"):
            return run.finish()
        self.clients.until(lambda: run.said["sitting"] or not run.listing(), f"run {run.number}: the sitter", pause=0.2)
        for sitter, place in run.said["sitting"]:
            for node in self.rng.choices(self.clients.nodes, k=8):
                threading.Timer(self.rng.uniform(0.002, 0.01), self.offer, ["move source", int(place)]).start()
                run.ask("migrate", sitter, node, pid=sitter, destination=node)
                place = next((row["node"] for row in run.listing() if row["pid"] == sitter), 0)
            run.insist("kill", "--request-id", f"{run.number}-{now()}", sitter, cleanup=True)
        self._finish(run)

    def storm(self):
        run = self._run("storm", SCRIPTS / "storm.sh", 4, 3)
        if run.until(lambda: run.job, "its first line"):
            rows = run.listing()
            self._shake(run, [row["pid"] for row in rows[:20]])
            time.sleep(self.rng.uniform(0.1, 1.5))
            self._offer_relay(rows)
            self._signal(run, "USR1", -run.job)
        self._finish(run)

    def pipeline(self):
        run = self._run("pipeline", SCRIPTS / "pipeline.sh", 300, lines=300)
        if run.until(lambda: run.said["data"], "its first data"):
            rows = run.listing()
            self._shake(run, [row["pid"] for row in rows])
            self._offer_parts(run, rows)
        self._finish(run)

    def detached(self):
        status = self.rng.randrange(3, 70)
        run = self._run("detached", "--detach", "--output", "/dev/null", "-c", f"sleep 1 & wait; exit {status}", wanted=status)
        run.until(lambda: False, "the job's ID")
        if run.process.returncode == 0:
            run.insist("wait", run.last_line, "--json")

    def logged(self, folder):
        """A detached job that writes a line to its output file from each of several nodes."""
        route, path = self.rng.choices(self.clients.nodes, k=10), folder / f"output-{self.rng.getrandbits(48)}"
        script = "exec 2>/dev/null; for node; do migrate $node; echo $((n += 1)) || exit 1; sleep 0.1; done"
        run = self._run("logged", "--detach", "--output", path, "-c", script, "logged", *route, lines=len(route))
        run.until(lambda: False, "the job's ID")
        if run.process.returncode == 0:
            status, _ = run.insist("wait", run.last_line, "--json")
            run.note("output file", status=status, text=path.read_text(errors="replace") if path.exists() else "")
        path.unlink(missing_ok=True)

    def _start_shot(self, kind, workers, *options):
        seed, sizes = self.rng.randrange(10007), uneven(self.rng, workers, max(2, workers // 67))
        return self._run(kind, *options, "-c", talkative_shot(), "shot.sh", seed, *sizes, seed=seed, sizes=sizes), sizes

    def shot(self, workers, hold=0.5, moved=True):
        run, sizes = self._start_shot("shot", workers, *NO_GRACE)
        if not run.until(lambda: run.job, "its first line"):
            return run.finish()
        self.offer("mid-launch", self.rng.choice((run.node, *self.rng.choices(self.clients.nodes, k=3))))
        rows = []
        if moved and self.rng.random() < 0.25:  # Ctrl-C in mid-launch.
            mark = self.rng.randrange(workers // 2)
            run.until(lambda: run.counts["up"] > mark or now() > run.last_heard + 2, "the launch")
        elif run.until(lambda: run.counts["up"] == sum(sizes) and run.counts["ready"] > len(sizes)
                       or now() > run.last_heard + 6, "the launch"):
            if moved:
                rows = run.listing()
                leaders = [row["pid"] for row in rows if row["pid"] == row["pgid"]]
                self._shake(run, [row["pid"] for row in rows] + leaders * (len(rows) // (2 * len(leaders) + 1)))
                self._offer_parts(run, rows)
            self.stopping.wait(hold)
        self._interrupt(run, rows)
        self._finish(run)

    def killed_client(self):
        run, sizes = self._start_shot("killed client", 100)
        mark = self.rng.randrange(sum(sizes))
        if run.until(lambda: run.job and (run.counts["up"] >= mark or now() > run.last_heard + 2), "the launch"):
            run.press(signal.SIGKILL)
            self.offer("client's node", run.node)
        run.finish()
        if run.job:
            run.listing(afterwards=True)
