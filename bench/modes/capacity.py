"""How many processes a farm holds, and how fast it gets through them."""
import statistics
import subprocess
import time

from daemons import Daemons
from shot import digest, now, require, spread


def churn(farm, options):
    """Each of --groups parents spawns and waits for children one at a time, for --trials rounds."""
    children, rates, memory, daemons = 1000, [], [], Daemons(farm.system)
    wanted = [str(digest(k % 100 for k in range(children)))]
    with farm.busy():
        for _ in range(options.trials):
            began = now()
            script = farm.script("churn.sh", options.groups, children)
            for _ in range(options.groups):
                require(script.expect("collected") == wanted, "a parent collected a wrong status")
            script.ends_with(0)
            rates.append(round(options.groups * children / (now() - began)))
            memory.append(round(daemons.private_kib() / 1024))
    return {"others": options.others, "parents": options.groups, "private_mib_by_round": memory,
            "slowest_round_per_s": min(rates), "churn_per_s": round(statistics.median(rates))}


def throughput(farm, options):
    """The same churn without a pause, counted over --trials windows of 2 s, so that no parent sets the pace."""
    children, rates, memory, daemons = 200, [], [], Daemons(farm.system)
    wanted = [str(digest(k % 100 for k in range(children)))]
    with farm.busy():
        script = farm.script("churn.sh", options.groups, children, "again")
        began = now()
        for _ in range(1 + options.trials):
            finished = 0
            while now() - began < 2:
                require(script.expect("collected") == wanted, "a parent collected a wrong status")
                finished += children
            ended = now()
            rates.append(round(finished / (ended - began)))
            began = ended  # The parents run on during the sample, so it counts in the next window.
            memory.append(round(daemons.anonymous_kib() / 1024))
        script.interrupt()
        require(all(line.split() == ["collected", *wanted] for line in script.process.stdout), "a wrong status")
        script.ends_with(130)
    del rates[0], memory[0]  # In which the parents started.
    halfway = memory[len(memory) // 2]
    return {"others": options.others, "parents": options.groups, "per_s_by_window": rates, "mib_by_window": memory,
            "late_growth_percent": round(100 * (memory[-1] - halfway) / halfway, 1),
            "slowest_window_per_s": min(rates), "churn_per_s": round(statistics.mean(rates))}


def memory(farm, options):
    """What the daemons use when idle and with the farm full, and how long ps takes on one shot."""
    cluster, daemons, listings = farm.system, Daemons(farm.system), []
    require(len(daemons.procs) == len(cluster.nodes), "this mode needs every node on this machine")
    time.sleep(3)
    idle_cores, idle = daemons.cores_used(5), daemons.private_kib()
    with farm.busy() as others:
        shot, _ = farm.running_shot(options.workers, options.groups)
        time.sleep(3)
        full_cores, full = daemons.cores_used(5), daemons.private_kib()
        processes = sum(len(cluster.processes(each.job)) for each in [shot, *others])
        for _ in range(options.trials):
            began = now()
            listing = subprocess.run([cluster.vp, "ps", "--job", str(shot.job)], capture_output=True)
            listings.append(now() - began)
            require(listing.returncode == 0 and listing.stdout.count(b"\n") >= 0.9 * options.workers, "a short listing")
        shot.stop()
        shot.verify()
    return {"others": options.others, "idle_cores": idle_cores, "full_cores": full_cores,
            "idle_mib_per_node": round(idle / 1024 / len(cluster.nodes), 2), "processes": processes,
            "ps_ms": spread(listings), "kib_per_process": round((full - idle) / processes, 2)}
