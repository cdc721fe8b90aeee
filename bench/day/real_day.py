#!/usr/bin/env python3
"""A farm's day with real programs, on a rig of separate machines or on Slurm. Run it as root.

The work is that of day.cc. Frames sleep, so that one host can stand for a farm, and every figure comes from the log that
the frames themselves write. It prints one JSON object. docs/internals/matcher.md says what the figures mean.
"""
import argparse
import collections
import dataclasses
import json
import math
import os
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parents[1] / "tests/e2e"))
from harness import eventually  # noqa: E402
from rig import HOME, Rig, Space  # noqa: E402

ARTISTS, GUEST, WIDE, GIB_A_CORE = 40, 40, 32, 4
SIZES = (32, 32, 64, 16)  # Cores, repeated over the nodes.
BACKLOG = 10  # About how many times the waiting work would fill the farm.
QUIET = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}


def cores_of(node):
    return SIZES[(node - 1) % len(SIZES)]


@dataclasses.dataclass
class Shot:
    user: int
    cores: int
    gib: int
    licences: int
    lengths: list
    number: int = 0
    submitted: float = 0
    begun: int = 0


def draw_shot(options, user, serial):
    """The same user and serial give the same shot on every system."""
    rng = random.Random(f"{options.seed} {user} {serial}")
    if user == GUEST:
        return Shot(user, 4, 8, 0, [options.frame / 4])
    cores = rng.choice((1, 2, 4, 4, 4, 8, 8, 16))
    gib = cores * (6.4 if user % 10 == 9 else rng.choice((1, 2, 3, 4, 6)))
    if rng.random() < 1 / 20:
        cores, gib = WIDE, 102
    farm = sum(map(cores_of, range(1, options.nodes + 1)))
    count = math.ceil(BACKLOG * farm / 8.56 / (user + 1) / cores)
    median = options.frame * (10 if user % 10 == 8 else 1)
    licences = int(rng.random() < 0.5 and options.licences > 0)
    return Shot(user, cores, min(max(round(gib * options.memory), 1), 128), licences,
                [round(rng.lognormvariate(math.log(median), 0.6), 3) for _ in range(count)])


class Vproc:
    def __init__(self, options, folder):
        self.folder, self.clients = folder, []
        self.rig = Rig(options.nodes, "--cores", ",".join(map(str, SIZES)),
                       "--memory", ",".join(f"{GIB_A_CORE * cores}G" for cores in SIZES))
        if options.licences:
            self.rig.must("count", "licence", options.licences)

    def submit(self, shot):
        need = f"need -c {shot.cores} -m {shot.gib}G {'-r licence=1' * shot.licences}"
        script = (f"for length in {' '.join(map(str, shot.lengths))}; do "
                  f"{need} {self.folder}/frame {self.folder}/log {shot.number} $length & done; wait")
        user = 20000 + shot.user + (shot.number if shot.user == GUEST else 0)
        self.clients.append(self.rig.start("run", "-c", script, node=shot.number % self.rig.size + 1, user=user))
        for client in [client for client in self.clients if client.process.poll() is not None]:
            assert client.status() == 0, "a shot failed"
            self.clients.remove(client)
            client.close()

    def down(self):
        for client in self.clients:
            client.close()
        self.rig.down()


class Slurm:
    """One slurmd for each node, with the scheduler set for short jobs. Without an accounting database it has no fair
    share: it takes jobs in order, and backfills. A time limit is a whole number of minutes."""
    CONFIG = """\
ClusterName=day
SlurmctldHost=localhost
SlurmUser=root
AuthInfo=socket={folder}/munge.sock
StateSaveLocation=/dev/shm
SlurmdSpoolDir=/run/%n
SlurmctldPidFile=/run/slurmctld.pid
SlurmdPidFile=/run/%n.pid
SlurmctldLogFile={folder}/slurmctld.log
SlurmdLogFile=/run/%n.log
SlurmctldDebug=error
SlurmdDebug=error
MailProg=/bin/true
ProctrackType=proctrack/pgid
TaskPlugin=task/none
JobAcctGatherType=jobacct_gather/none
MpiDefault=none
SelectType=select/cons_tres
SelectTypeParameters=CR_CPU_Memory
SlurmdParameters=config_overrides
SchedulerType=sched/backfill
SchedulerParameters={scheduling}
MaxArraySize=100000
MaxJobCount=200000
MinJobAge=2
OverTimeLimit=1
MessageTimeout=30
PartitionName=farm Nodes=ALL Default=YES State=UP
"""
    SCHEDULING = ("batch_sched_delay=0,sched_interval=1,default_queue_depth=1000,"
                  "bf_interval=1,bf_continue,bf_resolution=10,bf_window=120,bf_max_job_test=1000")

    def __init__(self, options, folder):
        self.folder, self.is_exact = folder, options.system == "slurm-exact"
        config = self.CONFIG.format(folder=folder, scheduling=options.scheduling)
        config += f"Licenses=licence:{options.licences}\n" * bool(options.licences)
        nodes = range(1, options.nodes + 1)
        for node in nodes:
            config += (f"NodeName=render{node} NodeHostname=localhost NodeAddr=127.0.0.1 Port={17000 + node} "
                       f"CPUs={cores_of(node)} RealMemory={cores_of(node) * GIB_A_CORE * 1024}\n")
        (folder / "slurm.conf").write_text(config)
        (folder / "munge.key").touch(0o600)
        (folder / "munge.key").write_bytes(os.urandom(128))
        self.environment = {"PATH": "/usr/sbin:/usr/bin:/sbin:/bin", "SLURM_CONF": str(folder / "slurm.conf")}
        # Name lookups find nothing while 127.0.0.1 is the only address.
        self.space = Space("mount -t tmpfs tmpfs /run; mount -t tmpfs tmpfs /dev/shm; "
                           "ip link set lo up; ip address add 127.0.0.2/8 dev lo")
        self.start("munged", "-F", "-f", "--num-threads=10", f"--socket={folder}/munge.sock",
                   f"--key-file={folder}/munge.key", "--pid-file=/run/munge.pid", "--seed-file=/run/munge.seed")
        eventually((folder / "munge.sock").exists, "munged")
        self.start("slurmctld", "-D", "-c")
        for node in nodes:
            self.start("slurmd", "-D", "-N", f"render{node}")
        eventually(lambda: self.run("sinfo", "-h", "-o", "%D %t").stdout.split() == [str(options.nodes), "idle"], "Slurm")

    def start(self, *command):
        subprocess.Popen([*self.space.enter(), *command], env=self.environment, **QUIET)

    def run(self, *command, **more):
        return subprocess.run([*self.space.enter(), *command], env=self.environment, capture_output=True, text=True, **more)

    def submit(self, shot):
        """One array for the shot, limited by its longest frame; or one for each length in minutes."""
        arrays = collections.defaultdict(list)
        for length in shot.lengths:
            arrays[math.ceil((length if self.is_exact else max(shot.lengths)) / 60)].append(length)
        for minutes, lengths in arrays.items():
            script = (f"#!/bin/sh\nset -- {' '.join(map(str, lengths))}\nshift $SLURM_ARRAY_TASK_ID\n"
                      f"exec {self.folder}/frame {self.folder}/log {shot.number} $1\n")
            self.run("sbatch", f"--array=0-{len(lengths) - 1}", f"--cpus-per-task={shot.cores}", f"--mem={shot.gib}G",
                     f"--time={minutes}", "--output=/dev/null", *["--licenses=licence"] * shot.licences,
                     input=script, check=True)

    def down(self):
        self.space.destroy()


Event = collections.namedtuple("Event", "began time node shot length")


def live(options, system, log):
    """Each artist keeps two shots waiting, and a new guest comes soon after the last one's frame has ended."""
    shots, events, serials = [], [], collections.Counter()

    def submit(user):
        shot = draw_shot(options, user, serials[user])
        serials[user] += 1
        shot.number, shot.submitted = len(shots), time.time()
        shots.append(shot)
        system.submit(shot)

    for user in [*range(ARTISTS)] * 2:
        submit(user)
    start = guest_due = time.time() + options.warm_up * options.frame
    end, unread = start + options.frames * options.frame, ""
    while time.time() < end:
        time.sleep(0.1)
        *lines, unread = (unread + log.read()).split("\n")
        for kind, moment, host, number, length in map(str.split, lines):
            shot = shots[int(number)]
            events.append(Event(kind == "began", float(moment), int(host.removeprefix("render")), shot, float(length)))
            shot.begun += kind == "began"
            if shot.user == GUEST and kind == "ended":
                guest_due = time.time() + options.frame / 4
            elif shot.user != GUEST and kind == "began" and shot.begun == len(shot.lengths):
                submit(shot.user)
        if time.time() >= guest_due:
            guest_due = math.inf
            submit(GUEST)
    return sorted(events, key=lambda event: event.time), start, end


def quantile(values, fraction):
    return sorted(values)[int(fraction * (len(values) - 1))] if values else math.nan


def is_refill(previous, start):
    """Whether a frame that was already waiting has taken the place that the node's previous event freed. One that needs more
    than that place may have had the node kept for it."""
    fits = start.shot.cores <= previous.shot.cores and start.shot.gib <= previous.shot.gib
    return not previous.began and fits and start.shot.submitted + 1 < previous.time


def figures(options, events, start, end):
    farm = sum(map(cores_of, range(1, options.nodes + 1)))
    cores, gib, shares = (collections.Counter() for _ in range(3))  # By user.
    held = collections.Counter()
    latest, refills, newcomers = {}, [], []
    finished = licences = most_licences = 0
    before = start
    for event in events:
        shot, sign, now = event.shot, 1 if event.began else -1, min(max(event.time, start), end)
        for user in cores:
            shares[user] += max(cores[user], gib[user] / GIB_A_CORE) * (now - before)
        held.update(cores=cores.total() * (now - before), gib=gib.total() * (now - before), licences=licences * (now - before))
        before = now
        cores[shot.user] += sign * shot.cores
        gib[shot.user] += sign * shot.gib
        licences += sign * shot.licences
        most_licences = max(most_licences, licences)
        previous, latest[event.node] = latest.get(event.node), event
        if not start <= event.time <= end:
            continue
        if not event.began:
            finished += shot.cores * event.length
        elif shot.user == GUEST:
            newcomers.append(event.time - shot.submitted)
        elif previous and is_refill(previous, event):
            refills.append(event.time - previous.time)
    span, artists = end - start, [shares[user] for user in range(ARTISTS)]
    result = {"cores_percent": 100 * held["cores"] / farm / span,
              "memory_percent": 100 * held["gib"] / GIB_A_CORE / farm / span,
              "finished_core_seconds_an_hour": finished * 3600 / span,
              "finished_frames": sum(not event.began and start <= event.time <= end for event in events),
              "refill_ms": {f"p{rank}": round(1000 * quantile(refills, rank / 100), 1) for rank in (50, 90, 99)},
              "spread_percent": 100 * (max(artists) / min(artists) - 1) if min(artists) else None,
              "newcomer_s": {f"p{rank}": round(quantile(newcomers, rank / 100), 2) for rank in (50, 100)}}
    if options.licences:
        result |= {"licences_percent": 100 * held["licences"] / options.licences / span, "most_licences": most_licences}
    return {name: round(value, 1) if isinstance(value, float) else value for name, value in result.items()}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.ArgumentDefaultsHelpFormatter)
    parser.add_argument("system", choices=("vproc", "slurm", "slurm-exact"))
    parser.add_argument("--nodes", type=int, default=40, help="each is a machine")
    parser.add_argument("--frame", type=float, default=20, help="the median frame, in seconds")
    parser.add_argument("--frames", type=float, default=100, help="the measured day, in median frames")
    parser.add_argument("--warm-up", type=float, default=30, help="before it, likewise")
    parser.add_argument("--memory", type=float, default=1, help="scales the memory that frames ask for")
    parser.add_argument("--licences", type=int, default=0, help="in the farm; half of the shots then want them")
    parser.add_argument("--scheduling", default=Slurm.SCHEDULING, help="Slurm's SchedulerParameters")
    parser.add_argument("--seed", type=int, default=1)
    options = parser.parse_args()
    # Slurm signals the process groups of jobs that have ended, whose numbers a stranger may have by then.
    if options.system != "vproc" and "DAY_IS_APART" not in os.environ:
        os.environ["DAY_IS_APART"] = "1"
        reaper = ["sh", "-c", '"$@"; exit $?', "sh"]
        os.execvp("unshare", ["unshare", "--pid", "--fork", "--kill-child", "--mount-proc", *reaper, sys.executable, "-B", *sys.argv])

    HOME.mkdir(exist_ok=True)
    folder = Path(tempfile.mkdtemp(prefix="day-", dir=HOME))
    folder.chmod(0o755)
    subprocess.run(["cc", "-O2", "-o", folder / "frame", HERE / "frame.c"], check=True)
    (folder / "log").touch()
    (folder / "log").chmod(0o666)
    system = (Vproc if options.system == "vproc" else Slurm)(options, folder)
    try:
        with open(folder / "log") as log:
            day = live(options, system, log)
    finally:
        system.down()
    shutil.rmtree(folder)
    print(json.dumps({"system": options.system, "nodes": options.nodes, "seed": options.seed, **figures(options, *day)}))


if __name__ == "__main__":
    main()
