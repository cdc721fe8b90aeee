"""Other users of the rig during a campaign: one whose file server stalls, one with a large program, and one who means harm."""
import contextlib
import json
import shutil
import signal
import threading
import time
import traceback
from pathlib import Path

from attacks import ATTACKS
from client import WITNESS
from history import now

ARTIST, ATTACKER, RENDERER = 61011, 61012, 61013
MUTATING = Path(WITNESS).parents[1] / "tests/native/native_mutating"
LARGE_PROGRAM = "exec 2>&1; exec {program} 128 store zero kernel drop map mremap mprotect"
LARGE_MOVES = 3
FRAMES = 12
# Shells and real programs, each of which opens, writes, maps and closes files on the server that stalls.
STALLED_SHOT = f"""mkdir shot-$$ && cd shot-$$ || exit
for i in $(seq {FRAMES}); do
    {{ for n in 1 2 3 4; do echo $i >>shell-$i; seq 20000 >real-$i; sleep 0.4; done; cmp real-$i real-$i; }} &
done
wait
cat shell-* real-* | wc -l"""
STALLED_LINES = FRAMES * (4 + 20000)

EVERYWHERE = "for node in {nodes}; do {{ migrate $node; {body}; }} & done; wait"


class Neighbours:
    """Each event that it records has what a neighbour `saw`, and the answers that were `right`."""

    def __init__(self, rig, history, rng):
        self.rig, self.history, self.rng, self.ending = rig, history, rng, threading.Event()
        self.threads = [threading.Thread(target=self._repeat, args=[step], daemon=True)
                        for step in (self._stall, self._work_on_the_server, self._move_a_large_program, self._attack)]
        self.attackers_jobs = set()
        self.mutating = shutil.copy(MUTATING, rig.bin)

    def __enter__(self):
        for thread in self.threads:
            thread.start()

    def __exit__(self, *_):
        self.ending.set()
        for thread in self.threads:
            thread.join()

    def _repeat(self, step):
        try:
            while not self.ending.wait(1):
                step()
        except Exception:
            self.history.add("hang", what=f"a neighbour: {traceback.format_exc()}")

    def _note(self, what, start, saw, right, if_nodes_died=()):
        self.history.add("neighbour", what=what, start=start, saw=saw, right=right, if_nodes_died=if_nodes_died)

    def _stall(self):
        self.rig.stall()
        self.ending.wait(self.rng.uniform(5, 12))
        self.rig.unstall()
        self.ending.wait(self.rng.uniform(2, 6))

    def _work_on_the_server(self):
        start = now()
        done = self.rig.vp("run", "-c", STALLED_SHOT, user=ARTIST)
        saw = f"{done.returncode} {done.stdout.strip()}"
        was_told = done.returncode == 75 or "node failure" in done.stderr or "Input/output error" in done.stderr
        self._note("a shot on the server that stalls", start, "told of a failure" if was_told else saw,
                   [f"0 {STALLED_LINES}"], ["told of a failure"])

    def _move_a_large_program(self):
        """A move may fail, and the program may die with its node. But it must never find a wrong word in its memory."""
        start, script = now(), LARGE_PROGRAM.format(program=self.mutating)
        place = {"PWD": str(self.rig.plain)}
        with contextlib.closing(self.rig.start("run", "-c", script, user=RENDERER, env=place)) as client:
            with contextlib.suppress(AssertionError):  # It has ended already, and its status is judged below.
                pid = client.expect(r"\A(\d+)\n")[1]
                for _ in range(LARGE_MOVES):
                    self.rig.vp("migrate", pid, self.rng.randint(1, self.rig.size), user=RENDERER)
            client.process.stdin.close()
            saw = "{} {}".format(*client.finish()).strip()
        self._note("a large program that was moved", start, saw, ["0 ok"], ["137", "137 ok", "75"])

    def _attack(self):
        name = self.rng.choice(sorted(ATTACKS))
        nodes = " ".join(map(str, self.rng.sample(range(1, self.rig.size + 1), 3)))
        script = EVERYWHERE.format(nodes=nodes, body=ATTACKS[name])
        place = {"PWD": str(self.rig.plain)}
        with contextlib.closing(self.rig.start("run", "-c", f"echo $$; exec 2>/dev/null; {script}", user=ATTACKER, env=place)):
            self.ending.wait(self.rng.uniform(2, 6))
            self._aim_at_others()
            self._signal_own(self.rng.choice((0, signal.SIGSTOP, signal.SIGKILL)))
            self.ending.wait(self.rng.uniform(0, 4))
        self._await_end_of(name)

    def _await_end_of(self, name):
        """The client has vanished, so the job must end, whatever became of the attacker's own processes."""
        start = now()
        while now() < start + 120:
            done = self.rig.vp("jobs", "--json")
            own = [row for row in json.loads(done.stdout or "[]") if row["user"] == str(ATTACKER)]
            for job in {row["job"] for row in own} - self.attackers_jobs:
                self.attackers_jobs.add(job)
                self.history.add("hostile job", job=job)
            left = [row for row in own if row["state"] == "running"]
            if done.returncode == 0 and not left:
                break
            time.sleep(0.5)
        self._note(f"the end of {name}", start, len(left), [0])

    def _aim_at_others(self):
        rows = json.loads(self.rig.vp("jobs", "--json").stdout or "[]")
        others = [row["job"] for row in rows if row["state"] == "running" and row["user"] != str(ATTACKER)]
        for job in self.rng.sample(others, min(2, len(others))):
            for words in (("kill", "-s", "KILL", "--job", job), ("kill", "-s", "STOP", "--", -job), ("migrate", job, 1)):
                start = now()
                self._note(f"an attacker's vp {words[0]}", start, self.rig.vp(*words, user=ATTACKER).returncode, [1], [75, 69])

    def _signal_own(self, number):
        """As any user can who may log in to a node: stops or kills all that runs there under the attacker's ID."""
        space = self.rig.spaces.get(self.rng.choice(self.rig.machines[:-1]))
        if space:
            space.signal_all(number, user=ATTACKER)
