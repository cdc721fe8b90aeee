#!/usr/bin/env python3
"""Times shell loops that print or read 20,000 lines on another node than the client's, against dash.

usage: lines.py VP [TRIALS]

The times are medians, and include the start of `vp run` or of dash. The two take turns.
"""
import os
import statistics
import subprocess
import sys
import tempfile
import time
from pathlib import Path

LINES = 20_000
COUNT = "n=0; while read -r line; do n=$((n + 1)); done"
LOOPS = {  # The script, and how it is given the list.
    "print": (f"i=0; while [ $i -lt {LINES} ]; do echo frame $i; i=$((i + 1)); done", None),
    "print under set -e": (f"set -e; i=0; while [ $i -lt {LINES} ]; do echo frame $i; i=$((i + 1)); done", None),
    "read stdin, a file": (f"{COUNT}; echo $n", "file"),
    "read stdin, a pipe": (f"{COUNT}; echo $n", "pipe"),
    "read and print": ('while read -r line; do echo "$line"; done', "pipe"),
    "read a file that it opens": (f"{COUNT} <list; echo $n", None),
    "read a program and print": ('cat list | while read -r line; do echo "$line"; done', None),
}


def timed(command, source):
    with open("list", "rb") as listing:
        given = {"input": listing.read()} if source == "pipe" else {"stdin": listing}
        began = time.monotonic()
        output = subprocess.run(command, stdout=subprocess.PIPE, check=True, **given).stdout
    return 1000 * (time.monotonic() - began), output


def compare(vp, trials):
    print(f"{'loop':<28}{'dash ms':>9}{'vp ms':>9}{'vp/dash':>9}")
    for name, (script, source) in LOOPS.items():
        theirs, ours = [], []
        for _ in range(trials):
            their_time, wanted = timed(["dash", "-c", script], source)
            our_time, got = timed([vp, "run", "--place", "here", "-c", f"migrate 2 || exit; {script}"], source)
            if got != wanted:
                sys.exit(f"{name}: the output differs from dash's")
            theirs.append(their_time)
            ours.append(our_time)
        dash, vproc = statistics.median(theirs), statistics.median(ours)
        print(f"{name:<28}{dash:>9.1f}{vproc:>9.1f}{vproc / dash:>9.2f}", flush=True)


def main(vp, trials="11"):
    vp = os.path.abspath(vp)
    with tempfile.TemporaryDirectory() as folder:
        os.chdir(folder)
        os.environ["VP_CLUSTER"] = f"{folder}/cluster"
        Path("list").write_text("".join(f"frame {i}\n" for i in range(LINES)))
        subprocess.run([vp, "cluster", "up", "--nodes", "4"], check=True, stdout=subprocess.DEVNULL)
        try:
            os.environ["VP_NODE"] = "1"
            compare(vp, int(trials))
        finally:
            subprocess.run([vp, "cluster", "down"], stdout=subprocess.DEVNULL)


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) in (2, 3) else sys.exit(__doc__)
