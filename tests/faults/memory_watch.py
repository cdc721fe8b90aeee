"""Ends a campaign before it uses up the machine's memory."""
import os
import re
import signal
import threading
import time
from pathlib import Path

RESERVE = 0.2  # The part of the memory, as it was available at the start, that must stay so.
PERIOD = 0.25


def available():
    return int(re.search(r"MemAvailable: +(\d+) kB", Path("/proc/meminfo").read_text())[1]) << 10


def processes_of(cluster):
    """Every other process that works in that cluster's folder, names it, or has it in VP_CLUSTER."""
    for folder in Path("/proc").glob("[0-9]*"):
        try:
            words = (folder / "cmdline").read_bytes() + os.readlink(bytes(folder / "cwd")) + (folder / "environ").read_bytes()
        except OSError:
            continue
        if bytes(cluster) in words and int(folder.name) != os.getpid():
            yield int(folder.name)


class MemoryWatch:
    """Kills the cluster and interrupts the main thread when memory is short. A farm that is so far gone would not stop in time by itself."""

    def __init__(self, cluster, measure=available):
        self.cluster, self.measure, self.ran_short = cluster, measure, False
        self.at_first = self.least = measure()
        threading.Thread(target=self._watch, daemon=True).start()

    def used(self):
        return self.at_first - self.measure()

    def most_used(self):
        return self.at_first - self.least

    def _watch(self):
        while self.least > RESERVE * self.at_first:
            time.sleep(PERIOD)
            self.least = min(self.least, self.measure())
        self.ran_short = True
        for pid in processes_of(self.cluster):
            try:
                os.kill(pid, signal.SIGKILL)
            except ProcessLookupError:
                pass
        signal.pthread_kill(threading.main_thread().ident, signal.SIGINT)
