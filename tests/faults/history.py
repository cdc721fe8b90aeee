"""The record of a campaign: one JSON object a line, each with its `event` and its time `t`."""
import gzip
import json
import re
import threading
import time

_ORIGIN = time.time() - time.monotonic()
LAST_WORDS = re.compile(r"invariant broken|terminate called|\*\*\* .* detected \*\*\*|double free|(malloc|free)\(\): ")


def now():
    """Unix time, so that records of several machines merge, but unmoved by a later jump of the clock."""
    return _ORIGIN + time.monotonic()


class History:
    def __init__(self, path):
        self._file, self._lock = open(path, "a", buffering=1), threading.Lock()

    def add(self, event, **fields):
        with self._lock:
            self._file.write(json.dumps({"event": event, "t": round(now(), 4), **fields}) + "\n")

    def add_logs(self, folder):
        """A cluster survives a daemon that aborts, so only that daemon's log tells of it."""
        for path in sorted(folder.glob("node-*")):
            lines = path.read_text(errors="replace").splitlines()
            self.add("log", name=path.name, last_words=[line for line in lines if LAST_WORDS.search(line)])


def load(*paths):
    events = []
    for path in paths:
        with (gzip.open if str(path).endswith(".gz") else open)(path, "rt") as file:
            events += map(json.loads, file)
    return sorted(events, key=lambda event: event["t"])
