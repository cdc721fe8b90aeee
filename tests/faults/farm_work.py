#!/usr/bin/env python3
"""Records a farm's ordinary work on the rig while its machines fail, and holds the record to the promises about
output, shared files, local things and room. The jobs are in work/jobs.sh, and the checks in work/verdicts.py.

The faults and the neighbours are those of on_rig.py, and daemons also get a bare SIGKILL. The last two machines are spared.
Meanwhile the farm's secret is changed.
The balancer is off, so that a job which must run only there does. The other jobs' processes are moved at random.
"""
import argparse
import concurrent.futures
import contextlib
import json
import os
import random
import select
import shutil
import signal
import subprocess
import sys
import tempfile
import threading
import time
import traceback
import unittest
from pathlib import Path

from history import History, load, now
from on_rig import CALM, ETCD_MACHINES, SKIPPED, MachineFaults, Rig, log_in
from rig_neighbours import Neighbours

WORK = Path(__file__).resolve().with_name("work")
sys.path.append(str(WORK))
import verdicts  # noqa: E402

NODES_EACH, CORES, LICENCES = 2, 2, 7
COLLEAGUE = 61021  # A second user, who runs half the jobs.
PATIENCE = 170
KINDS = ("talkers", "talkers", "talkers", "pipeline", "pipeline", "torrent", "bash_pipeline", "leavings", "leavings", "scribbler",
         "needs", "needs", "funnel", "funnel", "turns", "adoption", "watchers", "lockers", "event_loop",
         *["shared_log"] * 5, *["read_loop"] * 4)  # One client repeats each.
ALWAYS_MOVED, NEVER_MOVED = ("scribbler", "bash_pipeline", "event_loop"), ("leavings", "shared_log", "read_loop")


class Faults(MachineFaults):
    def __init__(self, *arguments):
        super().__init__(*arguments)
        self.choosing = threading.Lock()

    def _strike(self, kind):
        with self.choosing:
            super()._strike(kind)

    @contextlib.contextmanager
    def _left_alone(self, machine):
        """Waits until no fault has that machine, nor another member of etcd, and keeps new ones away."""
        rivals = set(ETCD_MACHINES if machine in ETCD_MACHINES else [machine]) - set(self.rig.machines[-2:])
        while True:
            with self.choosing:
                if self.busy.isdisjoint(rivals):
                    self.busy |= rivals
                    break
            time.sleep(0.1)
        try:
            yield
        finally:
            self.busy -= rivals

    def change_the_secret(self):
        """The three steps of SECURITY.md, while other machines fail. This is no fault, and excuses nothing."""
        source, start = self.rig.folder_of(self.rig.machines[-1]) / "private", now()
        for step in (1, 2, 3):
            while (done := self.rig.on(self.rig.machines[-1]).vp("cluster", "rekey", source)).returncode != 0:
                if now() > start + 2 * PATIENCE:
                    return self.history.add("hang", what=f"step {step} of a change of the secret: {done.stderr}")
                time.sleep(1)
            for machine in self.rig.machines:
                with self._left_alone(machine):
                    self._install_secret(source, machine)
            self.history.add("secret", step=step)
            time.sleep(CALM)

    def _install_secret(self, source, machine):
        for name in ("credentials", "etcd.crt", "etcd.key"):
            with contextlib.suppress(shutil.SameFileError):
                shutil.copy(source / name, self.rig.folder_of(machine) / "private")
        self.rig.on(machine).must("cluster", "reload")
        if machine in ETCD_MACHINES:
            self.rig.on(machine).must("cluster", "restart", f"etcd{machine}")
        if machine == self.rig.machines[-1]:
            ticket = self.rig.root / f"ticket-{machine + 1}"
            self.rig.on(machine).admin("ticket", f"{ticket}.new")
            os.replace(f"{ticket}.new", ticket)

    @contextlib.contextmanager
    def _killed(self, node):
        rows = self.rig.on(self.rig.machine_of(node)).ask("cluster", "status")
        os.kill(next(row["pid"] for row in rows if row["node"] == node), signal.SIGKILL)
        yield
        self.rig.admin("restart", node)

    KINDS = {**MachineFaults.KINDS, "bare SIGKILL": (_killed, False, 1, 5)}


class Clients:
    def __init__(self, rig, history, rng):
        self.rig, self.history, self.rng = rig.on(rig.machines[-1]), history, rng
        self.home, self.other_spared = rig.size, rig.size - NODES_EACH
        self.exposed = range(1, rig.size - 2 * NODES_EACH + 1)
        self.script = shutil.copytree(WORK, rig.plain / "work") / "jobs.sh"
        self.stopping, self.movable, self.threads = threading.Event(), set(), []

    def _repeat(self, step, *arguments):
        rng = random.Random(self.rng.random())

        def loop():
            try:
                while not self.stopping.wait(0.1):
                    step(rng, *arguments)
            except Exception:
                self.history.add("hang", what=f"{arguments}: {traceback.format_exc()}")
        self.threads.append(threading.Thread(target=loop, daemon=True))
        self.threads[-1].start()

    def _open(self, rig, kind, arguments, shared, node, user=None, stdin=subprocess.DEVNULL, stderr=subprocess.PIPE):
        """The client, and the job's folder. The recorder's own view of the shared folders never stalls."""
        folder = Path(tempfile.mkdtemp(dir=shared))
        folder.chmod(0o777)
        words = ["run", *([] if kind == "needs" else ["--place", "here"]), self.script, kind, folder, *arguments]
        options = rig._options(words, node, user, {"PWD": str(rig.plain)})
        return subprocess.Popen(**options, bufsize=0, stdin=stdin, stdout=subprocess.PIPE, stderr=stderr), folder

    def _arguments(self, rng, kind, nodes):
        return {"talkers": [2000, *nodes], "leavings": nodes, "scribbler": nodes[:1], "read_loop": [self.home],
                "pipeline": [rng.randrange(1 << 30), 150, *nodes[:4]], "bash_pipeline": [rng.randrange(1 << 30), 150],
                "funnel": [2000, rng.choice(("cat", "copy_lines")), nodes[0], rng.choice((nodes[0], self.other_spared)), *nodes[2:]],
                "turns": [200, 150000, *nodes[:3]], "adoption": [rng.choice((nodes[0], self.home)), *nodes[1:]],
                "watchers": [600, *nodes[:4]], "lockers": nodes[:4], "event_loop": nodes[:1],
                "torrent": [verdicts.TORRENT, *nodes[:3]],
                "shared_log": [rng.choice((">", ">>")), nodes[0], self.home, self.other_spared],
                "needs": [f"{rng.randint(1, CORES)}:{rng.choice((0, 0, 1, 2))}" for _ in range(24)]}[kind]

    def _job(self, rng, kind):
        nodes = rng.sample(self.exposed, 6)
        arguments, start = self._arguments(rng, kind, nodes), now()
        is_moved = kind in ALWAYS_MOVED or (kind not in NEVER_MOVED and rng.random() < 0.5)
        if kind == "read_loop":
            with open(self.rig.plain / "numbers") as numbers:
                workstation = self.rig.on(self.rig.machines[-1] + 1)
                client, folder = self._open(workstation, kind, arguments, self.rig.plain, nodes[0], stdin=numbers)
        else:
            shared = rng.choice((self.rig.files, self.rig.plain)) if kind in ("shared_log", "lockers") else self.rig.plain
            client, folder = self._open(self.rig, kind, arguments, shared, self.home, rng.choice((None, COLLEAGUE)))
        first = client.stdout.readline() if select.select([client.stdout], [], [], PATIENCE)[0] else b""
        job = int(first.split()[1]) if first else None
        if is_moved and job:
            self.movable.add(job)
        try:
            output, errors = client.communicate(timeout=PATIENCE)
        except subprocess.TimeoutExpired:
            self.history.add("hang", what=f"{kind} {job} {arguments}: {self.rig.vp('ps', '--job', job).stdout}")
            client.kill()
            output, errors = client.communicate()
        self.movable.discard(job)
        self.history.add("job", kind=kind, id=job, start=start, arguments=arguments, moved=is_moved, nodes=nodes,
                         children={"talkers": 6, "funnel": 4, "leavings": 6, "scribbler": 1, "event_loop": 1, "needs": 24}.get(kind),
                         status=client.returncode, stdout=(first + output).decode(errors="replace"), stderr=errors.decode(),
                         files={path.name: path.read_text() for path in folder.iterdir()})
        shutil.rmtree(folder)

    def _move(self, rng):
        """A job's first process stays, and so does a `need` that waits for its attempt."""
        rows = json.loads(self.rig.vp("ps", "--partial", "--json").stdout or "[]")
        rows = [row for row in rows if row["job"] in self.movable and row["pid"] != row["job"] and row["node"] != self.home
                or row["job"] in self.movable and row["command"].startswith(("gzip", "sha256sum"))]
        orders = [(row, rng.choice(self.exposed)) for row in rng.sample(rows, min(6, len(rows)))]
        for row, node in orders:
            self.history.add("order", job=row["job"], pid=row["pid"], source=row["node"], destination=node)
        answers = self.rig.vp("migrate", "-", input="".join(f"{row['pid']} {node}\n" for row, node in orders)).stdout
        self.history.add("moves", answers=[line.split()[2] for line in answers.splitlines()])
        self.stopping.wait(0.5)

    def _list_nodes(self, _):
        self.history.add("nodes", rows=json.loads(self.rig.vp("nodes", "--json").stdout or "[]"))
        self.stopping.wait(1)

    def _watch_canaries(self, client, folder):
        """As each death is reported, notes whether the kernel still has the program. Its ticks are read at the end."""
        perched, deaths = {}, []
        for line in open(client.stdout.fileno(), closefd=False):
            word, pid, *rest = line.split()
            if word == "perched":
                with contextlib.suppress(ProcessLookupError):
                    perched[pid] = int(rest[0]), os.pidfd_open(int(rest[1])), now()
            elif word == "reaped" and pid in perched and verdicts.LOST in line:
                node, process, since = perched.pop(pid)
                deaths.append({"t": now(), "reported": time.monotonic(), "pid": pid, "node": node, "perched": since,
                               "was_gone": bool(select.select([process], [], [], 0)[0])})
                os.close(process)
        for death in deaths:
            ticks = folder / death["pid"]
            last = max((float(line.split()[0]) for line in ticks.read_text().splitlines()), default=0) if ticks.exists() else 0
            self.history.add("canary", **death, last_tick=last, last_tick_age=death["reported"] - last)

    def __enter__(self):
        (self.rig.plain / "numbers").write_text("".join(f"{number}\n" for number in range(1, 3001)))
        self.rig.must("balance", "off")
        self.rig.must("count", "licence", LICENCES)
        self.history.add("farm", home=self.home, nodes_each=NODES_EACH, cores=CORES, licences=LICENCES)
        self.canaries, folder = self._open(self.rig, "canaries", self.exposed, self.rig.plain, self.home, stderr=subprocess.DEVNULL)
        self.watcher = threading.Thread(target=self._watch_canaries, args=[self.canaries, folder], daemon=True)
        self.watcher.start()
        for kind in KINDS:
            self._repeat(self._job, kind)
        self._repeat(self._move)
        self._repeat(self._move)
        self._repeat(self._list_nodes)

    def __exit__(self, *_):
        self.stopping.set()
        for thread in self.threads:
            thread.join()
        self.canaries.terminate()
        self.canaries.wait(PATIENCE)
        self.watcher.join()
        self._take_all_room()

    def _take_all_room(self):
        """Each need waits for all the others, so this ends only if every core and licence can be had at once."""
        self.rig.await_all_up()
        meet = f'touch met/$1; until [ $(ls met | wc -l) = {self.rig.size} ]; do sleep 0.5; done'
        script = f"""meet() {{ {meet}; }}; mkdir met; need -c {CORES} -r licence={LICENCES} meet 1 &
            for i in $(seq 2 {self.rig.size}); do need -c {CORES} meet $i & done; wait"""
        status = "no end"
        with contextlib.suppress(subprocess.TimeoutExpired):
            status = self.rig.vp("run", "-c", script, env={"PWD": str(self.rig.plain)}, timeout=60).returncode
        time.sleep(2)
        self.history.add("room at the end", status=status, held=[row for row in self.rig.ask("nodes") if row["cores_held"]])


def run(options):
    history, rng = History(options.folder / "history.jsonl"), random.Random(options.seed)
    rig = Rig(options.machines, "--scratch", "{plain}/scratch", "--cores", CORES, "--memory", "4G", nodes_each=NODES_EACH,
              workstations=1, nfs=True, settings="client_timeout = 60")
    try:
        faults = Faults(rig, history, random.Random(rng.random()))
        faults.busy.add(rig.machines[-2])
        with Clients(rig, history, random.Random(rng.random())):
            time.sleep(CALM)
            with Neighbours(rig.on(rig.machines[-1]), history, random.Random(rng.random())):
                with concurrent.futures.ThreadPoolExecutor() as beside:
                    changing = beside.submit(faults.change_the_secret)
                    faults.campaign(options.faults, options.seconds)
                    changing.result()
    finally:
        for machine in rig.machines:
            shutil.copytree(rig.folder_of(machine) / "private/logs", options.folder / "logs", dirs_exist_ok=True)
        history.add_logs(options.folder / "logs")
        rig.down()


def main():
    log_in()
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="for the record and the logs")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    parser.add_argument("--machines", type=int, default=9)
    parser.add_argument("--faults", type=int, default=45)
    parser.add_argument("--seconds", type=int, default=180)
    parser.add_argument("--judge", action="store_true", help="only judge the record that is there")
    options = parser.parse_args()
    signal.signal(signal.SIGTERM, signal.default_int_handler)
    if not options.judge:
        options.folder.mkdir(parents=True, exist_ok=True)
        (options.folder / "history.jsonl").unlink(missing_ok=True)
        print(f"seed {options.seed}, {options.machines} machines, recording in {options.folder}", flush=True)
        try:
            run(options)
        except unittest.SkipTest as reason:
            print(f"skipped: {reason}")
            return SKIPPED
    return verdicts.judge(load(options.folder / "history.jsonl"))


if __name__ == "__main__":
    sys.exit(main())
