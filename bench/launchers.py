#!/usr/bin/env python3
"""How fast real programs queue frames with `need`, and how long Ctrl-C of them takes.

    taskset -c 0-3 bench/launchers.py [--frames 20000] [--only bash]      # as root, on four quiet cores

Each launcher starts all its frames at once, on a new farm of four machines with eight slots, so nearly all wait.
The time to queue runs from `vp run` until `vp jobs` counts them all. That of Ctrl-C runs until `vp run` has ended.
bash and Python must then have had every frame's status. The last line is JSON.
"""
import argparse
import json
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

TOP = Path(__file__).resolve().parent.parent
MACHINES, CORES = 4, 2
SECONDS_FOR_A_RUN = 300

BASH = """
collect() {
    trap '' INT
    for pid in "${pids[@]}"; do wait $pid || ((++killed)); done
    echo $killed
    exit
}
trap collect INT
for ((i = 0; i < FRAMES; i++)); do
    need /bin/sleep 1000 &
    pids+=($!)
done
sleep 1000
"""
PYTHON = """
import subprocess, time
try:
    frames = [subprocess.Popen(["need", "/bin/sleep", "1000"]) for _ in range(FRAMES)]
    time.sleep(1000)
except KeyboardInterrupt:
    print(sum(frame.wait() != 0 for frame in frames))
"""
XARGS = "yes 1000 | head -n FRAMES | xargs -P 0 -n 1 need /bin/sleep"
MAKE = """
names := $(shell seq FRAMES)
all: $(names)
$(names): ; @need /bin/sleep 1000
"""
# The command that runs each script, and whether that prints how many frames it has seen killed.
LAUNCHERS = {"bash": ("bash", BASH, True), "python": ("python3", PYTHON, True), "xargs": ("bash", XARGS, False),
             "make": ("make -j -f", MAKE, False)}


def queued() -> int:
    jobs = json.loads(subprocess.check_output(["vp", "jobs", "--json"]))
    return sum(job["queued"] or 0 for job in jobs)


def processor_seconds(name: str) -> float:
    """Of the busiest thread that is the first of a process with that name."""
    times = [0]
    for process in Path("/proc").glob("[0-9]*"):
        try:
            if (process / "comm").read_text().strip() == name:
                times.append(int((process / "schedstat").read_text().split()[0]))
        except OSError:
            pass
    return max(times) / 1e9


def measure(launcher: str, frames: int) -> dict[str, float]:
    command, script, counts = LAUNCHERS[launcher]
    Path("shot").write_text(script.replace("FRAMES", str(frames)))
    names = {"agent": "vpd-agent", "launcher": "xargs" if launcher == "xargs" else command.split()[0]}
    began = time.monotonic()
    job = subprocess.Popen(["vp", "run", "--grace", "200", *command.split(), "shot"], stdin=subprocess.DEVNULL,
                           stdout=subprocess.PIPE, stderr=subprocess.DEVNULL, text=True)
    while queued() < frames - MACHINES * CORES:
        if job.poll() is not None:
            sys.exit("the shot has ended early")
        time.sleep(0.1)
    figures = {"per_second": frames / (time.monotonic() - began)}
    figures |= {f"{role}_us": processor_seconds(name) / frames * 1e6 for role, name in names.items()}
    time.sleep(0.5)
    began = time.monotonic()
    job.send_signal(signal.SIGINT)
    killed = job.communicate()[0].strip()
    figures["ctrl_c_ms"] = (time.monotonic() - began) * 1e3
    if counts and killed != str(frames):
        sys.exit(f"the shot has seen {killed or 'none'} of its frames killed")
    return {name: round(value) for name, value in figures.items()}


def run_in_sandbox(launcher: str, frames: int, programs: Path) -> dict[str, float]:
    with tempfile.TemporaryDirectory(prefix="launchers-") as place:
        folder, case = Path(place, "shared"), Path(place, "case.sh")
        folder.mkdir()
        (folder / "launchers.py").write_text(Path(__file__).read_text())
        case.write_text(f"plan='--cores {CORES} --memory 4G' machines {MACHINES}\n"
                        f"on 1 python3 launchers.py --inside --only {launcher} --frames {frames} >figures\n")
        subprocess.run([TOP / "tests/cases/lib/sandbox", programs, folder, str(SECONDS_FOR_A_RUN), case], stdout=sys.stderr)
        if (verdict := (folder / "verdict").read_text().strip()) != "ok":
            sys.exit(f"{launcher}: {verdict}")
        return dict(json.loads((folder / "figures").read_text()))


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("--bin", type=Path, default=TOP / "build/bin", metavar="DIR", help="where vp and vpd are")
    parser.add_argument("--only", nargs="+", choices=LAUNCHERS, default=list(LAUNCHERS))
    parser.add_argument("--frames", type=int, default=2000)
    parser.add_argument("--inside", action="store_true", help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.inside:
        print(json.dumps(measure(options.only[0], options.frames)))
    else:
        print(json.dumps({name: run_in_sandbox(name, options.frames, options.bin.resolve()) for name in options.only}))


if __name__ == "__main__":
    main()
