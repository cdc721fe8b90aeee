#!/usr/bin/env python3
"""Real frames that each book one core: vproc beside a plain spawn loop and Dask.

    taskset -c 0-3 bench/frames.py [--dask ENV]      # as root, on four quiet cores

Every system has 16 nodes of 4 slots. Each run has a new sandbox, and the systems take turns.

  a  tiny frames finished a second, and the cores' busy time for each
  b  one frame at a time, from its submission to its status
  c  a shot that waits behind full slots: submit, list, cancel, and memory for each queued frame
  d  from one frame's end to the next one's start
  m  starts a second through one matcher: four scripts on four nodes, whose frames are shell functions (vproc only)

Systems: floor, dask, and vproc as one/FORM (one machine) or farm/FORM (16 machines),
where FORM is vsh, bash, retry or log. NAME:A:C:PARTS gives one system its own numbers of frames for a and c,
and its own parts, as in farm/bash:3000:3000. A frame counts its own runs in a file, and some end with status 3.
A wrong count or status voids the run, and the exit status is then 1. The last line is JSON.
"""
import abc
import argparse
import json
import os
import shutil
import signal
import statistics
import struct
import subprocess
import sys
import tempfile
import threading
import time
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

Options = argparse.Namespace
Figures = dict[str, Any]
Statuses = dict[int, int]  # Those other than 0, by the frame's number.

TOP = Path(__file__).resolve().parent.parent
NODES, CORES = 16, 4
SLOTS = NODES * CORES
MOST_PROCESSES = 3500
TINY, TIMED, HELD = 0, 1, 2
MARK = struct.Struct("qqqq")  # Runs, start, end, unused.
QUIET: dict[str, Any] = {"stdin": subprocess.DEVNULL, "stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
now = time.monotonic

FRAME = r"""
#include <fcntl.h>
#include <stdlib.h>
#include <time.h>
#include <unistd.h>
static long now(void) { struct timespec t; clock_gettime(CLOCK_REALTIME, &t); return t.tv_sec * 1000000000 + t.tv_nsec; }
int main(int count, char** words) {
  long began = now(), kind = atol(words[1]), id = atol(words[2]), mark[4];
  int fd = open("/mnt/marks", O_RDWR);
  if (pread(fd, mark, sizeof mark, id * sizeof mark) != sizeof mark) return 99;
  if (kind == 1) usleep(300000 + id * 7919 % 401 * 1000);
  mark[0] += 1, mark[1] = began, mark[2] = now();
  if (pwrite(fd, mark, sizeof mark, id * sizeof mark) != sizeof mark) return 99;
  while (kind == 2) pause();
  return id % 100 == 7 ? 3 : 0;
}
"""

# pool FRAMES KIND SLOTS PARENTS. It speaks as the shot does.
POOL = r"""
#include <signal.h>
#include <spawn.h>
#include <stdio.h>
#include <stdlib.h>
#include <sys/wait.h>
#include <unistd.h>
extern char** environ;
static volatile sig_atomic_t stopped;
static void stop(int signal) { stopped = 1; }
int main(int count, char** words) {
  int frames = atoi(words[1]), parents = atoi(words[4]), slots = atoi(words[3]) / parents, me = 0;
  sigaction(SIGINT, &(struct sigaction){.sa_handler = stop}, 0);
  setlinebuf(stdout);
  puts("submitted");
  while (me < parents - 1 && fork() != 0) ++me;
  int pids[64] = {0}, ids[64], next = me, running = 0, done = 0, killed = 0, status;
  for (;;) {
    for (int s = 0; s < slots && next < frames && !stopped; ++s) {
      if (pids[s]) continue;
      char id[16], *command[] = {"/mnt/frame", words[2], id, 0};
      sprintf(id, "%d", next);
      if (posix_spawn(&pids[s], command[0], 0, 0, command, environ)) return 1;
      ids[s] = next, next += parents, ++running;
    }
    if (!running) break;
    int pid = wait(&status);
    for (int s = 0; s < slots; ++s) {
      if (pids[s] != pid) continue;
      pids[s] = 0, --running, ++done;
      if (WIFSIGNALED(status)) ++killed;
      else if (status) printf("odd %d %d\n", ids[s], WEXITSTATUS(status));
    }
  }
  for (; next < frames; next += parents) ++done, ++killed;
  printf("collected %d %d\n", done, killed);
  while (wait(0) > 0) {}
}
"""

# shot FRAMES KIND all|single|hold. The PIDs are gathered in chunks, since a shell copies a string to append to it.
SHOT = r"""#!SHELL
collect() {
  trap '' INT
  k=0 killed=0
  for pid in $pids $chunk; do
    wait $pid || { s=$?; if [ $s -gt 128 ]; then killed=$((killed + 1)); else echo "odd $k $s"; fi; }
    k=$((k + 1))
  done
  echo "collected $k $killed"
  exit 0
}
echo "job $$"
i=0 pids= chunk= kind=$2
if [ $3 = single ]; then
  while [ $i -lt $1 ]; do
    NEED /mnt/frame $kind $i &
    wait $! || echo "odd $i $?"
    i=$((i + 1))
  done
  echo "collected $i 0"
  exit
fi
while [ $i -lt $1 ]; do
  NEED /mnt/frame $kind $i &
  chunk="$chunk $!" i=$((i + 1))
  [ $((i % 500)) != 0 ] || pids="$pids$chunk" chunk=
done
[ $3 = hold ] || collect
trap collect INT
echo submitted
sleep 86400
"""
# starts FRAMES. Only the statuses show that its frames have run.
STARTS = r"""#!/bin/sh
frame() { return $(($1 % 100 == 7 ? 3 : 0)); }
i=0 pids= chunk=
while [ $i -lt $1 ]; do
  need frame $i &
  chunk="$chunk $!" i=$((i + 1))
  [ $((i % 500)) != 0 ] || pids="$pids$chunk" chunk=
done
i=0
for pid in $pids $chunk; do
  wait $pid || echo $i $?
  i=$((i + 1))
done
"""
FORMS = {"vsh": ("/bin/sh", "need"), "bash": ("/bin/bash", "need"), "retry": ("/bin/sh", "need --retry 2"),
         "log": ("/bin/sh", "need --log /mnt/logs/$i")}

DASK_TASK = """
import os, signal
running, stopped = set(), []
def frame(number, kind):
    if stopped: return -1
    pid = os.posix_spawn("/mnt/frame", ["frame", str(kind), str(number)], {})
    running.add(pid)
    status = os.waitstatus_to_exitcode(os.waitpid(pid, 0)[1])
    running.discard(pid)
    return status
def stop():
    stopped.append(1)
    for pid in list(running):
        try: os.kill(pid, signal.SIGTERM)
        except ProcessLookupError: pass
def resume():
    stopped.clear()
def stay_on_loopback():  # By default Dask finds its address by the route to a public host.
    import distributed.utils
    distributed.utils._get_ip = lambda *words, **named: "127.0.0.1"
"""


class Wrong(Exception):
    pass


def check(what: str, got: object, wanted: object) -> None:
    if got != wanted:
        raise Wrong(f"{what}: got {str(got)[:200]}, wanted {str(wanted)[:200]}")


def until(condition: Callable[[], object], period: float = 0.01, seconds: float = 240) -> None:
    end = now() + seconds
    while not condition():
        if now() > end:
            raise Wrong(f"waited {seconds} s in vain")
        time.sleep(period)


def output(*words: str) -> str:
    return subprocess.run(words, stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True).stdout


def each_process(name: str) -> Iterator[tuple[str, str]]:
    for pid in filter(str.isdigit, os.listdir("/proc")):
        try:
            with open(f"/proc/{pid}/{name}") as file:
                yield pid, file.read()
        except OSError:
            pass


def frames_alive() -> int:
    return sum(text == "frame\n" for _, text in each_process("comm"))


def memory_kib() -> int:
    return sum(int(line.split()[1]) for _, text in each_process("smaps_rollup")
               for line in text.splitlines() if line.startswith("Pss:"))


def busy_seconds() -> float:
    """Of our cores, whoever used them."""
    ours = {f"cpu{core}" for core in os.sched_getaffinity(0)}
    rows = [line.split() for line in open("/proc/stat")]
    return sum(int(row[field]) for row in rows if row[0] in ours for field in (1, 2, 3, 6, 7)) / 100


def seconds_by_process() -> dict[tuple[str, str], float]:
    return {(pid, text[text.index("(") + 1:text.rindex(")")]): sum(map(int, text.rsplit(")", 1)[1].split()[11:13])) / 100
            for pid, text in each_process("stat")}


def new_marks(count: int) -> None:
    Path("marks").write_bytes(bytes(MARK.size * count))


def marks() -> list[tuple[int, ...]]:
    return list(MARK.iter_unpack(Path("marks").read_bytes()))


def judge(count: int, odd: Statuses) -> None:
    check("frames that did not run exactly once", [i for i, mark in enumerate(marks()) if mark[0] != 1], [])
    check("statuses other than 0", odd, {i: 3 for i in range(7, count, 100)})


# Each system has: run and singly, which give the statuses other than 0; hold, which returns once all are accepted;
# listed, which counts them; and cancel, which counts those whose end is known and those that were killed.
class Script(abc.ABC):
    @abc.abstractmethod
    def command(self, count: int, kind: int, mode: str) -> list[str]: ...

    def begin(self, count: int, kind: int, mode: str) -> None:
        self.child = subprocess.Popen(self.command(count, kind, mode), stdin=subprocess.DEVNULL,
                                      stdout=subprocess.PIPE, text=True, start_new_session=True)
        assert self.child.stdout
        self.lines = self.child.stdout

    def end(self) -> tuple[list[int], Statuses]:
        rows = [line.split() for line in self.lines]
        self.child.wait()
        totals = [sum(int(row[field]) for row in rows if row[0] == "collected") for field in (1, 2)]
        return totals, {int(row[1]): int(row[2]) for row in rows if row[0] == "odd"}

    def run(self, count: int, kind: int, mode: str = "all") -> Statuses:
        self.begin(count, kind, mode)
        totals, odd = self.end()
        check("collected, killed, status", (*totals, self.child.returncode), (count, 0, 0))
        return odd

    def singly(self, count: int) -> Statuses:
        return self.run(count, TINY, "single")

    def hold(self, count: int, kind: int) -> None:
        self.begin(count, kind, "hold")
        while (line := self.lines.readline()) != "submitted\n":
            check("the shot has ended early", line == "", False)
            self.job = line.split()[1]

    def cancel(self) -> list[int]:
        os.killpg(self.child.pid, signal.SIGINT)
        return self.end()[0]


class Floor(Script):
    def command(self, count: int, kind: int, mode: str) -> list[str]:
        return ["./pool", str(count), str(kind), *(["1", "1"] if mode == "single" else [str(SLOTS), str(CORES)])]

    listed = None


class Vproc(Script):
    def __init__(self, form: str) -> None:
        shell, self.need = FORMS[form]
        Path("shot").write_text(SHOT.replace("SHELL", shell).replace("NEED", self.need))
        os.chmod("shot", 0o755)
        os.makedirs("logs", exist_ok=True)

    def command(self, count: int, kind: int, mode: str) -> list[str]:
        return ["vp", "run", "--grace", "200", "./shot", str(count), str(kind), mode]

    def hold(self, count: int, kind: int) -> None:
        super().hold(count, kind)
        if kind == HELD and count > SLOTS:
            until(lambda: json.loads(output("vp", "jobs", self.job, "--json"))[0]["queued"] == count - SLOTS)

    def listed(self) -> int:
        rows = output("vp", "ps", "--job", self.job).splitlines()
        return sum(" queued " in row for row in rows) + SLOTS

    def from_outside(self, number: int) -> int:
        return subprocess.call(["vp", "run", *self.need.replace("$i", "0").split(), "/mnt/frame", "0", str(number)], **QUIET)


class Dask:
    def __init__(self) -> None:
        Path("dask_task.py").write_text(DASK_TASK)
        sys.path.insert(0, "/mnt")
        os.environ |= {"PYTHONPATH": "/mnt", "DASK_DISTRIBUTED__WORKER__PROFILE__ENABLED": "False",
                       "DASK_DISTRIBUTED__ADMIN__TICK__INTERVAL": "500ms", "DASK_LOGGING__DISTRIBUTED": "error"}
        import dask_task
        dask_task.stay_on_loopback()
        import distributed
        self.task, address = dask_task, "tcp://127.0.0.1:8786"

        def start(tool: str, *words: str) -> None:
            text = f"import dask_task; dask_task.stay_on_loopback(); from distributed.cli.{tool} import main; main()"
            subprocess.Popen([sys.executable, "-c", text, "--host", "127.0.0.1", "--no-dashboard",
                              "--dashboard-address", "127.0.0.1:0", *words], stdin=subprocess.DEVNULL)
        start("dask_scheduler", "--port", "8786")
        for _ in range(NODES):
            start("dask_worker", address, "--nthreads", str(CORES), "--no-nanny", "--memory-limit", "0")
        self.client = distributed.Client(address, timeout=60)
        self.client.wait_for_workers(NODES)

    def submit(self, count: int, kind: int) -> list[Any]:
        self.client.run(self.task.resume)
        return list(self.client.map(self.task.frame, range(count), [kind] * count, pure=False))

    def known(self) -> int:
        return int(self.client.run_on_scheduler(lambda dask_scheduler: len(dask_scheduler.tasks)))

    def settle(self) -> None:
        until(lambda: self.known() == 0)

    def run(self, count: int, kind: int) -> Statuses:
        self.futures = self.submit(count, kind)
        return {i: status for i, status in enumerate(self.client.gather(self.futures)) if status}

    def forget(self) -> None:
        self.futures = []
        self.settle()

    def singly(self, count: int) -> Statuses:
        self.client.run(self.task.resume)
        return {i: s for i in range(count) if (s := self.client.submit(self.task.frame, i, TINY, pure=False).result())}

    def hold(self, count: int, kind: int) -> None:
        self.futures = self.submit(count, kind)
        until(lambda: self.known() == count)

    def listed(self) -> int:
        return len(self.client.run_on_scheduler(
            lambda dask_scheduler: [(key, task.state) for key, task in dask_scheduler.tasks.items()]))

    def cancel(self) -> list[int]:  # Dask does not end a task that is running, so each worker is told to.
        self.client.run(self.task.stop)
        count = len(self.futures)
        self.forget()  # Dropping them is much faster than Client.cancel, whose time grows with their square.
        return [count] * 2


System = Floor | Vproc | Dask


def percentile(values: list[float], share: float) -> float:
    return sorted(values)[min(len(values) - 1, int(len(values) * share))]


def part_a(system: System, options: Options) -> Figures:
    count = options.frames
    new_marks(count)
    earlier, busy, began = seconds_by_process(), busy_seconds(), now()
    odd = system.run(count, TINY)
    seconds, busy = now() - began, busy_seconds() - busy
    used = {key: (value - earlier.get(key, 0)) / count * 1e6 for key, value in seconds_by_process().items()}
    judge(count, odd)
    by_name: dict[str, int] = {}
    for (_, name), value in used.items():
        by_name[name] = round(by_name.get(name, 0) + value)
    return {"a_frames": count, "a_per_second": count / seconds, "a_cpu_us": busy / count * 1e6,
            "a_busiest_process_us": max(used.values()), "a_survivors_us": {k: v for k, v in by_name.items() if v >= 5}}


def part_b(system: System, options: Options) -> Figures:
    count = 200
    new_marks(count)
    judge(count, system.singly(count))
    starts = [mark[1] for mark in marks()]
    turns = [(later - earlier) / 1e6 for earlier, later in zip(starts, starts[1:])]
    result = {"b_median_ms": statistics.median(turns), "b_p95_ms": percentile(turns, 0.95)}
    if isinstance(system, Vproc):
        new_marks(20)
        odd, turns = {}, []
        for number in range(20):
            began = now()
            if status := system.from_outside(number):
                odd[number] = status
            turns.append((now() - began) * 1e3)
        judge(20, odd)
        result["b_new_job_ms"] = statistics.median(turns)
    return result


def held_shot(system: System, count: int) -> tuple[Figures, int]:
    new_marks(count)
    began = now()
    system.hold(count, HELD)
    submit = now() - began
    until(lambda: frames_alive() == SLOTS, 0.05)
    time.sleep(0.3)
    memory, began = memory_kib(), now()
    if system.listed:
        check("listed", system.listed(), count)
    listing, began = now() - began, now()
    totals = system.cancel()
    until(lambda: frames_alive() == 0, 0.002)
    cancel = now() - began
    check("ends known, killed", totals, [count, count])
    runs = [mark[0] for mark in marks()]
    check("most runs of a frame", max(runs), 1)
    return {"c_submit_ms": submit * 1e3, "c_list_ms": listing * 1e3, "c_cancel_ms": cancel * 1e3,
            "c_begun_after_cancel": sum(runs) - SLOTS}, memory


def part_c(system: System, options: Options) -> Figures:
    _, base = held_shot(system, SLOTS)
    result, memory = held_shot(system, options.queued)
    return {"c_frames": options.queued} | result | {"c_kib_each": (memory - base) / (options.queued - SLOTS)}


def part_d(system: System, options: Options) -> Figures:
    """With every slot busy, start number SLOTS + k takes the slot of end number k. The last are left out, since a
    system that deals its frames out ahead has idle slots by then."""
    count = 7 * SLOTS
    new_marks(count)
    judge(count, system.run(count, TIMED))
    starts, ends = (sorted(mark[field] for mark in marks()) for field in (1, 2))
    gaps = [(start - end) / 1e6 for start, end in zip(starts[SLOTS:-SLOTS], ends)]
    return {"d_median_ms": statistics.median(gaps), "d_p99_ms": percentile(gaps, 0.99)}


def part_m(system: System, options: Options) -> Figures:
    if not isinstance(system, Vproc):
        return {}
    Path("starts").write_text(STARTS)
    os.chmod("starts", 0o755)
    count, busy, began = options.frames, busy_seconds(), now()
    shots = [subprocess.Popen(["vp", "run", "./starts", str(count)], env=os.environ | {"VP_NODE": str(NODES - shot)},
                              stdin=subprocess.DEVNULL, stdout=subprocess.PIPE, text=True) for shot in range(4)]
    ends = [(shot.communicate()[0], shot.returncode) for shot in shots]
    seconds, busy, starts = now() - began, busy_seconds() - busy, len(shots) * count
    check("statuses other than 0", ends, [("".join(f"{i} 3\n" for i in range(7, count, 100)), 0)] * len(shots))
    return {"m_starts": starts, "m_per_second": starts / seconds, "m_cpu_us": busy / starts * 1e6}


# Memory is measured first, while none has been freed.
PARTS = {"c": part_c, "a": part_a, "b": part_b, "d": part_d, "m": part_m}


def guard() -> None:
    while sum(map(str.isdigit, os.listdir("/proc"))) < MOST_PROCESSES:
        time.sleep(0.5)
    Path("result.json").write_text(json.dumps({"error": f"over {MOST_PROCESSES} processes"}))
    os._exit(1)


def inside(options: Options) -> None:
    threading.Thread(target=guard, daemon=True).start()
    name = options.inside
    result: Figures = {}
    try:
        system: System = Floor() if name == "floor" else Dask() if name == "dask" else Vproc(name.split("/")[1])
        for letter, part in PARTS.items():
            if letter in options.parts:
                result |= part(system, options)
                if isinstance(system, Dask):
                    system.forget()
                Path("result.json").write_text(json.dumps(result | {"error": "did not end"}))
    except Wrong as wrong:
        result["error"] = str(wrong)
    Path("result.json").write_text(json.dumps({k: round(v, 2) if isinstance(v, float) else v for k, v in result.items()}))
    os._exit(0)


def run_once(name: str, options: Options, tools: str) -> Figures:
    """In a sandbox, which has no network but its own, and takes every process with it when it ends."""
    name, frames, queued, parts = (name.split(":") + [""] * 3)[:4]
    python = options.dask.resolve() / "bin/python" if name == "dask" else "python3"
    sizes = f"--cores {CORES} --memory 4G"
    set_up = {"one": f"vp cluster up --nodes {NODES} {sizes} >/dev/null\n",
              "farm": f"plan='{sizes}' machines {NODES}\non 1 "}.get(name.split("/")[0], "")
    with tempfile.TemporaryDirectory(prefix="frames-", dir=options.work) as place:
        folder, case = Path(place, "shared"), Path(place, "case.sh")
        shutil.copytree(tools, folder)
        case.write_text(f"{set_up}{python} -B frames.py --inside {name} --parts {parts or options.parts} "
                        f"--frames {frames or options.frames} --queued {queued or options.queued}\n")
        subprocess.run([TOP / "tests/cases/lib/sandbox", options.bin.resolve(), folder, str(options.limit), case], stdout=sys.stderr)
        if (folder / "result.json").exists():
            return dict(json.loads((folder / "result.json").read_text()))
        return {"error": (folder / "verdict").read_text().strip() if (folder / "verdict").exists() else "no sandbox"}


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=TOP / "build/bin", help="holds vp, vpd and vsh")
    parser.add_argument("--dask", type=Path, metavar="ENV", help="a Python environment with `distributed`, not under /tmp or /var/tmp")
    parser.add_argument("--systems", nargs="+", help="default: floor, one/vsh, farm/vsh, farm/log, and dask if it is given")
    parser.add_argument("--parts", default="abcdm")
    parser.add_argument("--frames", type=int, default=20_000, help="for a, and for each script of m")
    parser.add_argument("--queued", type=int, default=20_000, help="for c")
    parser.add_argument("--runs", type=int, default=3)
    parser.add_argument("--limit", type=int, default=300, help="seconds for one run")
    parser.add_argument("--work", help="where to make temporary folders")
    parser.add_argument("--inside", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        inside(options)
    peers = ["dask"] * bool(options.dask)
    names = options.systems or ["floor", "one/vsh", "farm/vsh", "farm/log", *peers]
    runs: dict[str, list[Figures]] = {name: [] for name in names}
    with tempfile.TemporaryDirectory(prefix="frames-", dir=options.work) as tools:
        shutil.copy(__file__, Path(tools, "frames.py"))
        for program, text in ("frame", FRAME), ("pool", POOL):
            subprocess.run(["gcc", "-O2", "-o", f"{tools}/{program}", "-x", "c", "-"], input=text, text=True, check=True)
        for _ in range(options.runs):
            for name, results in runs.items():
                began = now()
                results.append(run_once(name, options, tools))
                print(name, f"({now() - began:.0f} s)", json.dumps(results[-1]), flush=True)
    medians = {name: {key: statistics.median(result[key] for result in good) for key, value in good[0].items()
                      if not isinstance(value, dict)}
               for name, results in runs.items() if (good := [result for result in results if "error" not in result])}
    print(json.dumps({"cores": len(os.sched_getaffinity(0)), "slots": SLOTS, "medians": medians, "runs": runs}))
    return int(any("error" in result for results in runs.values() for result in results))


if __name__ == "__main__":
    sys.exit(main())
