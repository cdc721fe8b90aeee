#!/usr/bin/env python3
"""Real programs on a local cluster, beside plain Linux in the same run."""
import argparse
import contextlib
import os
import shutil
import signal
import statistics
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).resolve().parent
sys.path.append(str(HERE.parents[1] / "tests/e2e"))
from harness import VP, Cluster  # noqa: E402

CORES = len(os.sched_getaffinity(0))
PARTS = ("spin", "calls", "streams", "bulk", "move", "shot")

# usage: shot PROGRAM WORKERS. Leaders keep any one parent's share small.
SHOT = """
trap 'trap "" INT; wait; exit 130' INT
lead() {
    trap 'trap "" INT; wait; exit' INT
    k=0; while [ $k -lt 100 ]; do (trap - INT; exec $1 86400) & k=$((k + 1)); done
    wait
}
g=0; while [ $g -lt $(($2 / 100)) ]; do lead $1 & g=$((g + 1)); done
wait
"""


def timings(command, cluster):
    done = subprocess.run(command, env=cluster.environment(), stdout=subprocess.PIPE, stderr=subprocess.PIPE,
                          text=True, check=True)
    return {name: float(seconds) for name, seconds in map(str.split, done.stdout.splitlines())}


def report(name, pairs):
    plain, hosted = map(statistics.median, zip(*pairs))
    print(f"{name:<16}{plain * 1e6:>14.2f}{hosted * 1e6:>14.2f}{hosted / plain:>9.2f}")


def compare_probe(cluster, probe, mode, rounds):
    """The two take turns, so that both meet the same background load."""
    runs = [(timings([probe, mode], cluster), timings([VP, "run", "--place", "here", probe, mode], cluster))
            for _ in range(rounds)]
    for name in runs[0][0]:
        report(name, [(plain[name], hosted[name]) for plain, hosted in runs])


def seconds_for(command, cluster, stdin=None):
    began = time.monotonic()
    subprocess.run(command, env=cluster.environment(), cwd=cluster.files, stdin=stdin, stdout=subprocess.DEVNULL,
                   check=True)
    return time.monotonic() - began


def compare_streams(cluster, rounds):
    (cluster.files / "noise").write_bytes(os.urandom(16 << 20))
    here, pipeline = ("--place", "here"), "head -c 128M /dev/zero | wc -c"
    for name, options, script in (
        ("bash's pipe", (*here, "bash"), pipeline),
        ("vsh's pipe", here, pipeline),
        ("stdin to stdout", here, "head -c 128M </dev/zero | cat | wc -c"),
        ("to a shell", here, "seq 200000 | while read -r n; do :; done"),
        ("200 short ones", here, "for i in $(seq 200); do /bin/echo $i | cat | wc -c; done"),
        ("after a >&2", here, f"bash -c 'echo -n >&2; {pipeline}' | cat"),
        ("across nodes", ("--place", "random", "bash"), pipeline),
        ("to the client", here, "head -c 128M /dev/zero"),
        ("gzip a core", (*here, "bash"), f"for i in $(seq {CORES}); do gzip <noise >/dev/null & done; wait"),
    ):
        report(name, [(seconds_for(["bash", "-c", script], cluster),
                       seconds_for([VP, "run", *options, "-c", script], cluster)) for _ in range(rounds)])


def compare_bulk(cluster, rounds, mebibytes):
    """The nodes of the second cluster count as separate machines, and so speak TLS."""
    source = f"head -c {mebibytes}M /dev/zero"
    pipeline = f"{source} | wc -c"
    master, terminal = os.openpty()
    apart = Cluster(2, "--transport", "tls")
    try:
        apart.must("balance", "off")
        for name, on, shell, script, plain, stdin in (
            ("under bash", cluster, ("bash",), pipeline, pipeline, subprocess.DEVNULL),
            ("at a terminal", cluster, ("bash",), pipeline, pipeline, terminal),
            ("over TLS", apart, (), f"(migrate 1; exec {source}) | (migrate 2; exec wc -c)", pipeline, subprocess.DEVNULL),
            ("to the client", cluster, (), source, source, subprocess.DEVNULL),
        ):
            report(name, [(seconds_for(["bash", "-c", plain], on, stdin),
                           seconds_for([VP, "run", "--place", "here", *shell, "-c", script], on, stdin))
                          for _ in range(rounds)])
    finally:
        apart.down()
        os.close(master)
        os.close(terminal)


@contextlib.contextmanager
def running(commands, cluster):
    started = [subprocess.Popen(command, env=cluster.environment(), stdin=subprocess.DEVNULL) for command in commands]
    try:
        yield
    finally:
        for process in started:
            process.terminate()
        for process in started:
            process.wait()


def time_frozen(cluster, probe, moves):
    client = cluster.start("run", "--place", "here", probe, "gaps", node=1)
    pid = int(client.line())
    for move in range(moves):
        cluster.must("migrate", pid, (move + 1) % 2 + 1)
    cluster.must("kill", pid)
    gaps = sorted(float(line) * 1e3 for line in client.finish()[1].split())
    client.close()
    return statistics.median(gaps), gaps[len(gaps) * 99 // 100]


def compare_frozen(cluster, probe, moves):
    spin = ["dash", "-c", "while :; do :; done"]
    print(f"\nfrozen for each of {moves} moves, in ms{'median':>10}{'p99':>9}")
    for name, hogs in (("idle", []), ("a hosted hog on every core", [[VP, "run", *spin]] * CORES),
                       ("an outside hog on every core", [spin] * CORES)):
        with running(hogs, cluster):
            print("{:<35}{:>10.1f}{:>9.1f}".format(name, *time_frozen(cluster, probe, moves)))


class Sleepers:
    """Counts the machine's processes that have become `sleep` under a name of our own."""

    def __init__(self, folder):
        self.program, self.found = folder / f"sleep-{os.getpid()}", set()
        shutil.copy("/bin/sleep", self.program)

    def count(self):
        for pid in set(filter(str.isdigit, os.listdir("/proc"))) - self.found:
            with contextlib.suppress(OSError), open(f"/proc/{pid}/comm", "rb", buffering=0) as name:
                if name.read(32).decode(errors="replace") == self.program.name + "\n":
                    self.found.add(pid)
        return len(self.found)

    def any_left(self):
        self.found.clear()
        return self.count() > 0


def time_shot(shell, cluster, workers):
    sleepers = Sleepers(cluster.files)
    began = time.monotonic()
    shot = subprocess.Popen([*shell, "-c", SHOT, "shot", sleepers.program, str(workers)], env=cluster.environment(),
                            stdin=subprocess.DEVNULL, start_new_session=True,
                            preexec_fn=lambda: signal.signal(signal.SIGINT, signal.SIG_DFL))
    try:
        while sleepers.count() < workers:
            if shot.poll() is not None or time.monotonic() > began + 60:
                sys.exit(f"{shell} started only {sleepers.count()} of {workers}")
            time.sleep(0.02)
        launched = time.monotonic()
        time.sleep(2)
    finally:
        interrupted = time.monotonic()
        os.killpg(shot.pid, signal.SIGINT)
        shot.wait()
    stopped = time.monotonic()
    if sleepers.any_left():
        sys.exit(f"{shell} left workers behind")
    return launched - began, stopped - interrupted


def compare_shot(cluster, workers, rounds):
    runs = [(time_shot(["bash"], cluster, workers), time_shot([VP, "run", "--grace", "60"], cluster, workers))
            for _ in range(rounds)]
    print(f"\n{workers} real sleeps, on {cluster.size} nodes{'bash s':>10}{'vp s':>9}{'ratio':>9}")
    for index, name in enumerate(("launch", "stop")):
        plain, hosted = (statistics.median(run[side][index] for run in runs) for side in (0, 1))
        print(f"{name:<31}{plain:>10.3f}{hosted:>9.3f}{hosted / plain:>9.2f}")


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--nodes", type=int, default=200)
    parser.add_argument("--workers", type=int, default=10_000, help="in hundreds")
    parser.add_argument("--rounds", type=int, default=5)
    parser.add_argument("--mebibytes", type=int, default=1024, help="for the bulk part")
    parser.add_argument("--only", nargs="+", choices=PARTS, default=PARTS)
    options = parser.parse_args()
    cluster = Cluster(options.nodes)
    try:
        cluster.must("balance", "off")
        probe = cluster.files / "probe"
        subprocess.run(["cc", "-O2", HERE / "probe.c", "-o", probe], check=True)
        print(f"load {os.getloadavg()[0]:.0f} on {CORES} cores\n{'':<16}{'Linux us':>14}{'hosted us':>14}{'ratio':>9}")
        for mode in ("spin", "calls"):
            if mode in options.only:
                compare_probe(cluster, probe, mode, options.rounds)
        if "streams" in options.only:
            compare_streams(cluster, options.rounds)
        if "bulk" in options.only:
            compare_bulk(cluster, options.rounds, options.mebibytes)
        if "move" in options.only:
            compare_frozen(cluster, probe, 300)
        if "shot" in options.only:
            compare_shot(cluster, options.workers, options.rounds)
    finally:
        cluster.down()


if __name__ == "__main__":
    main()
