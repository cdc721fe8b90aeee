"""A farm whose room is all held, and whose shots all wait for it."""
import signal
import time
from pathlib import Path

from daemons import Daemons
from shot import SCRIPT, Shot, digest, require, spread, zipf

ENDED_IN_BACKGROUND = 128 + signal.SIGTERM


class WaitingShot(Shot):
    """The main job's shot, in which every worker is a `need` with a variable of its own."""

    def __init__(self, farm, workers, groups):
        text = Path(SCRIPT).read_text()
        require("worker &" in text, "shot.sh starts no worker")
        script = "-c", text.replace("worker &", "FRAME=$k need sleep 86400 &"), "shot.sh"
        super().__init__(farm.system, farm.rng, workers, groups, farm.any_node(), script=script)
        farm.jobs.append(self)

    def launched(self):
        self.until(lambda: self.counts[b"ready"] > len(self.sizes), "launch")
        self.job = self.pid
        await_count(lambda: self.system.ask("jobs", self.job)[0]["queued"], sum(self.sizes), "queued processes")

    def verify(self):
        wanted = [f"collected shot {len(self.sizes)} {digest(group % 100 for group in range(len(self.sizes)))}"]
        wanted += [f"collected {group} {size} {digest([ENDED_IN_BACKGROUND] * size)}" for group, size in enumerate(self.sizes)]
        require(sorted(self.reports) == sorted(wanted), f"wrong statuses: {sorted(set(self.reports) ^ set(wanted))[:4]}")


def await_count(count, wanted, what):
    for _ in range(600):
        if (found := count()) == wanted:
            return
        time.sleep(0.1)
    require(False, f"there are {found} {what}, not {wanted}")


def waiting(farm, options):
    """With all room held by sleepers and every worker queued: the daemons' memory and processor time, and Ctrl-C."""
    cluster, daemons, stops = farm.system, Daemons(farm.system), []
    watch = min(10, options.trials)  # Seconds.
    idle_cores = daemons.cores_used(watch)
    cores = sum(row["cores"] for row in cluster.ask("nodes"))
    holders = farm.script("hold.sh", cores)
    await_count(lambda: sum(row["cores_held"] or 0 for row in cluster.ask("nodes")), cores, "cores held")
    empty = daemons.private_kib()

    sizes = zipf(farm.rng, options.others, options.artists - 1, 0.5) if options.others else []
    others = [WaitingShot(farm, workers, max(1, workers // 67)) for workers in sizes]
    others.append(WaitingShot(farm, options.workers, options.groups))
    for shot in others:
        shot.launched()
    time.sleep(watch)
    full_cores, full = daemons.cores_used(watch), daemons.private_kib()
    others.pop().stop()

    for _ in range(options.trials):
        shot = WaitingShot(farm, options.workers, options.groups)
        shot.launched()
        time.sleep(0.5)
        stops.append(farm.stop(shot))
        shot.verify()
    for shot in others:
        shot.stop()
        shot.verify()
    holders.interrupt()
    holders.ends_with(130)
    figures = {"others": options.others, "daemons_seen": len(daemons.procs), "idle_cores": idle_cores, "full_cores": full_cores}
    if len(daemons.procs) == len(cluster.nodes):
        figures["kib_per_process"] = round((full - empty) / (options.others + options.workers), 2)
    return {**figures, "stop_ms": spread(stops)}
