#!/usr/bin/env python3
"""Times what every job pays, however small: its start, its Ctrl-C, and one call of vp.

usage: small_job.py VP [TRIALS]
"""
import collections
import os
import signal
import subprocess
import sys
import tempfile
import time


def trial(vp, times):
    def timed(name, action):
        began = time.monotonic()
        result = action()
        times[name].append(1000 * (time.monotonic() - began))
        return result

    def start():
        started = subprocess.Popen([vp, "run", "-c", "echo $VPID; sleep 100"], stdin=subprocess.DEVNULL,
                                   stdout=subprocess.PIPE, text=True)
        return started, started.stdout.readline().strip()

    def interrupt():
        job.send_signal(signal.SIGINT)
        return job.wait()

    job, pid = timed("first line", start)
    assert timed("vp kill -0", lambda: subprocess.call([vp, "kill", "-0", pid])) == 0
    time.sleep(0.03)
    assert timed("Ctrl-C", interrupt) == 130
    job.stdout.close()
    assert timed("vp run -c true", lambda: subprocess.call([vp, "run", "-c", "true"], stdin=subprocess.DEVNULL)) == 0


def main(vp, trials="300"):
    signal.signal(signal.SIGINT, signal.default_int_handler)
    times = collections.defaultdict(list)
    with tempfile.TemporaryDirectory() as folder:
        os.environ["VP_CLUSTER"] = folder
        subprocess.run([vp, "cluster", "up", "--nodes", "20"], check=True, stdout=subprocess.DEVNULL)
        try:
            os.environ["VP_NODE"] = "5"  # Not a coordinator.
            for _ in range(int(trials)):
                trial(vp, times)
        finally:
            subprocess.run([vp, "cluster", "down"], stdout=subprocess.DEVNULL)
    for name, taken in times.items():
        taken.sort()
        print(f"{name}: p50 {taken[len(taken) // 2]:.2f} ms, p99 {taken[len(taken) * 99 // 100]:.2f} ms")


if __name__ == "__main__":
    main(*sys.argv[1:]) if len(sys.argv) in (2, 3) else sys.exit(__doc__)
