#!/usr/bin/env python3
"""The main job, timed from outside: launch a shot on a busy farm, move it about, press Ctrl-C.

  main_job.py --vp build/bin/vp                    on a running cluster, at full size
  main_job.py --vp build/bin/vp --nodes 1000       on a cluster that is started for the run
  main_job.py ... --nodes 4000 --artists 160       3.2 million processes, and 12,000 moves a minute
  main_job.py --linux --others 0 --trials 5        the same script on this machine's bash
  main_job.py ... --worker PATH                    most workers are that real program, such as native/worker.c

A wrong, missing or repeated status, a leftover process or a shot that is not spread out
fails the whole run. No trial is dropped. The last line printed is one JSON object.
"""
import argparse
import contextlib
import json
import random
import signal
import sys

sys.dont_write_bytecode = True
import daemons
from farm import Farm
from modes import MODES, turnover
from shot import Cluster, Linux


def parse_options():
    summaries = "\n".join(f"  {name:14}{mode.__doc__.splitlines()[0]}" for name, mode in MODES.items())
    parser = argparse.ArgumentParser(description=__doc__, epilog=f"modes:\n{summaries}",
                                     formatter_class=argparse.RawTextHelpFormatter)
    where = parser.add_mutually_exclusive_group(required=True)
    where.add_argument("--vp", help="path of the vp command")
    where.add_argument("--linux", action="store_true", help="use this machine's bash instead")
    parser.add_argument("--mode", choices=MODES, default="main", metavar="MODE", help="see below")
    parser.add_argument("--nodes", type=int, help="start a cluster of this size, and take it down after")
    parser.add_argument("--transport", help="passed to vp cluster up, such as 'tls'")
    parser.add_argument("--workers", type=int, default=20000)
    parser.add_argument("--groups", type=int, default=300)
    parser.add_argument("--artists", type=int, default=40, help="each has a shot, and one is timed")
    parser.add_argument("--others", type=int, help="workers in the other shots, in all; by default 20,000 for each")
    parser.add_argument("--moves", type=int, help="a minute; by default 75 for each artist")
    parser.add_argument("--trials", type=int, default=300)
    parser.add_argument("--place", help="passed to vp run, such as 'random'")
    parser.add_argument("--enter-here", action="store_true", help="the timed shot enters by a node of this host")
    parser.add_argument("--worker", help="a real program for most of the timed shot's workers, at one path on every machine")
    parser.add_argument("--fault", choices=("kill", "pause", "partition", "daemon"), default="kill",
                        help="for --mode fault: a silent one, or a daemon's death that its machine announces")
    parser.add_argument("--fail-machine", nargs=3, metavar=("NAME", "FAIL", "REPAIR"),
                        help="for --mode fault: a machine, and commands that return once it has failed and is mended")
    parser.add_argument("--every", type=float, nargs="+", default=[1], metavar="S",
                        help="for --mode turnover: seconds between events, or 0 for none. Each is measured in turn")
    parser.add_argument("--events", choices=turnover.EVENTS, default="mixed", help="for --mode turnover: 'orderly' has no silent failure")
    parser.add_argument("--seconds", type=float, default=30, help="for --mode turnover: for how long probes start")
    parser.add_argument("--patience", type=float, default=21, help="for --mode turnover: seconds after which a probe is late")
    parser.add_argument("--trace-over", type=float, metavar="MS", help="save a trace of each Ctrl-C that takes longer")
    parser.add_argument("--seed", type=int, default=random.randrange(1 << 30))
    options = parser.parse_args()
    if options.linux and (options.mode != "main" or options.nodes or options.enter_here):
        parser.error("--linux runs only the main mode, and has no nodes")
    if options.artists < 2:
        parser.error("for a single artist, use --others 0")
    if options.others is None:
        options.others = 20000 * (options.artists - 1)
    if options.moves is None:
        options.moves = 75 * options.artists
    return options


def main():
    options = parse_options()
    for sig in (signal.SIGINT, signal.SIGTERM):  # Clean up, and pass no ignored SIGINT to the shots.
        signal.signal(sig, signal.default_int_handler)
    with contextlib.ExitStack() as cleanup:
        figures = cleanup.enter_context(daemons.started(options)) if options.nodes else {}
        system = Linux() if options.linux else Cluster(options.vp, ["--place", options.place] if options.place else [])
        farm = cleanup.enter_context(contextlib.closing(Farm(system, options)))
        figures |= MODES[options.mode](farm, options)
    print(json.dumps({"mode": options.mode, "nodes": len(system.nodes), "workers": options.workers,
                      "place": options.place or "default", "seed": options.seed, **figures}))


if __name__ == "__main__":
    sys.exit(main())
