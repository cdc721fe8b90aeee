"""The record of a campaign: one JSON object a line, each with its `event` and its time `t`."""
import gzip
import json
import re
import threading
import time

_ORIGIN = time.time() - time.monotonic()
LAST_WORDS = re.compile(r"invariant broken|vpd: crashed|terminate called|\*\*\* .* detected \*\*\*|double free|(malloc|free)\(\): ")
LOST_AGENT = re.compile(r"lost the agent of job (\d+): (it was killed, or crashed|.*no sense|.*spawner was killed)")


def now():
    """Unix time, so that records of several machines merge, but unmoved by a later jump of the clock."""
    return _ORIGIN + time.monotonic()


class History:
    def __init__(self, path):
        self._file, self._lock = open(path, "a", buffering=1), threading.Lock()
        self.folder = path.resolve().parent

    def add(self, event, **fields):
        with self._lock:
            self._file.write(json.dumps({"event": event, "t": round(now(), 4), **fields}) + "\n")

    def add_logs(self, folder):
        """A cluster survives a daemon or an agent that crashes, so only the daemon's log tells of it."""
        for path in sorted(folder.glob("node-*")):
            self.add("log", **read_log(path))


def read_log(path):
    lines = path.read_text(errors="replace").splitlines()
    return {"name": path.name, "last_words": [line for line in lines if LAST_WORDS.search(line)],
            "lost_agents": [(int(found[1]), line) for line in lines if (found := LOST_AGENT.search(line))]}


def crashes_in(log, hostile_jobs):
    """No fault kills an agent and spares its daemon. Only a hostile user does that, to the agents of their own jobs."""
    return log["last_words"] + [line for job, line in log.get("lost_agents", ()) if job not in hostile_jobs]


def load(*paths):
    events = []
    for path in paths:
        with (gzip.open if str(path).endswith(".gz") else open)(path, "rt") as file:
            events += map(json.loads, file)
    return sorted(events, key=lambda event: event["t"])
