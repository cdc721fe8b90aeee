"""The project's Python client, with each `vp` that it runs recorded as a call."""
import subprocess
import sys
import time
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[3] / "python"))
import vproc  # noqa: E402


class RecordedCluster(vproc.Cluster):
    def __init__(self, world, draw, facts):
        super().__init__()
        self.world, self.draw, self.facts, self.latest = world, draw, facts, None

    def _call(self, words, input="", **options):
        call = self.latest = self.world.ask(self.draw, *words, **self.facts)
        return subprocess.CompletedProcess(words, call.status, "\n".join(call.lines), "\n".join(call.errors))


def send_by_python(world, draw, job, request, number, target, **facts):
    """Delivers one signal as python/README.md says. `request` only names it in the record: the client chooses the ID."""
    cluster = RecordedCluster(world, draw, facts | {"about": job.number, "request": request, "sent": number, "target": target})
    where = {"job": job.job} if target == "job" else {"pid": target} if target > 0 else {"group": -target}
    request_id = None
    for _ in range(200):
        try:
            return cluster.kill(**where, signal=number, request_id=request_id, timeout=draw.choice((None, 0.001, 0.01, 0.3)))
        except vproc.Error as error:
            cluster.latest.note("raised", retryable=error.retryable)
            if not error.retryable:
                return
            request_id = error.request_id
        time.sleep(0.1)
