#!/usr/bin/env python3
"""How often a healthy node is declared dead, on a loaded cluster with no fault, for each length of the lease.

  false_deaths.py --vp build/bin/vp --nodes 200 --leases 500,1000,2000,3500     a local cluster for each length
  false_deaths.py --vp build/bin/vp                                             the running cluster, as it is set

For a farm, plan it with `vp cluster plan --lease-ms N`, and run the second form on one of its machines.
The load is real programs that spin, and shots that are launched and stopped without a pause. Each result is a line of JSON.
"""
import argparse
import contextlib
import json
import random
import re
import signal
import subprocess
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import daemons
from shot import SCRIPT, Cluster, now, zipf

SPINNERS = "i=0; while [ $i -lt {} ]; do /usr/bin/sha256sum /dev/zero & i=$((i + 1)); done; wait"


def deaths(cluster):
    """Each (view, node) that a view dropped, by the logs of this machine's nodes."""
    logs = (Path(row["log"]).read_text() for row in cluster.ask("cluster", "status") if row["node"])
    return {(view, node) for log in logs for view, dropped in re.findall(r"view (\d+): .* dropped \[(.*)\]", log)
            for node in dropped.split()}


@contextlib.contextmanager
def job(cluster, *words):
    process = subprocess.Popen([*cluster.launcher, *map(str, words)], stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                               stderr=subprocess.DEVNULL, start_new_session=True)
    try:
        yield process
    finally:
        process.send_signal(signal.SIGINT)
        process.communicate()


def launch_and_stop(cluster, sizes):
    """A shot that loses a node never finishes its launch, so it is stopped after two seconds in any case."""
    with job(cluster, SCRIPT, 1, *sizes) as shot, contextlib.suppress(subprocess.TimeoutExpired):
        subprocess.run(["grep", "-c", "-m", str(sum(sizes)), "^up"], stdin=shot.stdout, stdout=subprocess.PIPE, timeout=2)


def measure(options):
    cluster, rng, shots = Cluster(options.vp, []), random.Random(1), 0
    before, began = deaths(cluster), now()
    while now() < began + options.seconds:  # The spinners begin anew now and then, as some die with their nodes.
        with job(cluster, "-c", SPINNERS.format(options.spinners)):
            renewal = min(now() + 20, began + options.seconds)
            while now() < renewal:
                launch_and_stop(cluster, zipf(rng, options.workers, options.groups))
                shots += 1
    count, node_hours = len(deaths(cluster) - before), len(cluster.nodes) * (now() - began) / 3600
    return {"nodes": len(cluster.nodes), "spinners": options.spinners, "shots": shots, "node_hours": round(node_hours, 2),
            "false_deaths": count, "per_1000_node_hours": round(1000 * count / node_hours, 1)}


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--vp", required=True, help="path of the vp command")
    parser.add_argument("--nodes", type=int, help="start a cluster of this size for each lease")
    parser.add_argument("--leases", default="500,1000,2000,3500", help="milliseconds, with --nodes")
    parser.add_argument("--transport", help="passed to vp cluster up, such as 'tls'")
    parser.add_argument("--seconds", type=float, default=120, help="of load, for each lease")
    parser.add_argument("--spinners", type=int, default=64, help="in all; make it a few times the cluster's cores")
    parser.add_argument("--workers", type=int, default=20000)
    parser.add_argument("--groups", type=int, default=300)
    options = parser.parse_args()
    for number in (signal.SIGINT, signal.SIGTERM):  # Clean up, and pass no ignored SIGINT to the jobs.
        signal.signal(number, signal.default_int_handler)
    if not options.nodes:
        print(json.dumps(measure(options)))
        return
    for lease in options.leases.split(","):
        with daemons.started(options, "--lease-ms", lease):
            print(json.dumps({"lease_ms": int(lease), **measure(options)}), flush=True)


if __name__ == "__main__":
    main()
