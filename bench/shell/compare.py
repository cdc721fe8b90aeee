#!/usr/bin/env python3
"""compare.py VSH: the shell against dash on the scripts beside this file, then its launch time and memory.

Times are the least wall time of five runs, start-up included.
"""
import os
import signal
import subprocess
import sys
import time
from pathlib import Path

HERE = Path(__file__).parent


def timed(shell, script, *arguments):
    runs = []
    for _ in range(5):
        start = time.monotonic()
        output = subprocess.run([shell, HERE / script, *map(str, arguments)], capture_output=True, check=True).stdout
        runs.append((time.monotonic() - start, output))
    return min(runs)


def resident_bytes_with_shot(vsh, workers):
    """Of all vsh's processes, once every worker of a shot is asleep."""
    groups = 300
    shot = subprocess.Popen([vsh, HERE.parent / "shot.sh", "1", *[str(workers // groups)] * groups],
                            stdout=subprocess.PIPE, start_new_session=True)
    for _ in range(1 + workers + groups + 1):
        shot.stdout.readline()
    time.sleep(1)
    pids = [shot.pid, *Path(f"/proc/{shot.pid}/task/{shot.pid}/children").read_text().split()]
    pages = sum(int(Path(f"/proc/{pid}/statm").read_text().split()[1]) for pid in pids)
    os.killpg(shot.pid, signal.SIGKILL)
    shot.wait()
    return pages * os.sysconf("SC_PAGE_SIZE")


def main(vsh):
    print(f"{'script':<16}{'dash s':>8}{'vsh s':>8}{'vsh/dash':>10}")
    for script in ("arithmetic.sh", "functions.sh", "strings.sh", "eval.sh"):
        (theirs, wanted), (ours, got) = timed("dash", script), timed(vsh, script)
        if got != wanted:
            sys.exit(f"{script} printed {got}, not {wanted}")
        print(f"{script:<16}{theirs:>8.3f}{ours:>8.3f}{ours / theirs:>10.2f}")

    theirs, ours = timed("dash", "fork.sh", 2000)[0] / 2000, timed(vsh, "fork.sh", 200_000)[0] / 200_000
    print(f"\nfork, exit and wait: dash {theirs * 1e6:.0f} us, vsh {ours * 1e6:.2f} us, {theirs / ours:.0f} times as fast")
    for children in (12_500, 25_000, 50_000, 100_000):
        print(f"launch.sh {children:>7}: {timed(vsh, 'launch.sh', children)[0] / children * 1e6:.2f} us a child")
    few, many = 3000, 90_000
    each = (resident_bytes_with_shot(vsh, many) - resident_bytes_with_shot(vsh, few)) / (many - few)
    print(f"a sleeping worker of shot.sh: {each:.0f} bytes, with the core's records and its parent's")


if __name__ == "__main__":
    main(*sys.argv[1:])
