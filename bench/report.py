#!/usr/bin/python3
"""Turns results.json into the tables and plots of journal/full-benchmark.md, between its two markers."""
import argparse
import json
import re
import sys
from pathlib import Path

sys.dont_write_bytecode = True
import matplotlib
matplotlib.use("svg")
from matplotlib import pyplot

from modes.shapes import SHAPES
from suite import HERE, RESULTS

ERLANG_STOP, ERLANG_LAUNCH = "peers/erlang stop_ms median", "peers/erlang launch_ms median"

# What, unit, where its figure is, and the target: a number, or a factor and another figure.
# Rates must reach their target; everything else must stay within it.
FIGURES = [
    ("**Ctrl-C to prompt, p99**", "ms", "main stop_ms p99", (0.5, ERLANG_STOP)),
    ("Ctrl-C to prompt, p50", "ms", "main stop_ms p50", (0.25, ERLANG_STOP)),
    ("with `--place random`, p99", "ms", "random stop_ms p99", (1, ERLANG_STOP)),
    ("with `--transport tls`, p99", "ms", "tls stop_ms p99", (1, ERLANG_STOP)),
    ("in mid-launch, p99", "ms", "main stop_mid_launch_ms p99", (2, "main stop_ms p99")),
    ("at 30,000 moves a minute, p99", "ms", "fast-moves stop_ms p99", (1.5, "main stop_ms p99")),
    *(row for how, done in (("kill", "killed"), ("pause", "paused"), ("partition", "cut off")) for row in (
        (f"with a node {done}, worst", "ms", f"fault/{how} stop_ms max", 12000),
        ("and until the groups with no member there had reported, worst", "ms", f"fault/{how} untouched_groups_ms max", 500),
        ("and reachable workers left after 500 ms", "", f"fault/{how} running_after_500_ms", 0))),
    ("All 40 artists at once, until the last prompt, p50", "ms", "together stop_all_ms p50", None),
    ("Launch, p50", "ms", "main launch_ms p50", (1, ERLANG_LAUNCH)),
    ("from one parent, p50", "ms", "big-group launch_ms p50", (3, ERLANG_LAUNCH)),
    *((f"`{name}.sh`'s {what}, over `shot.sh`'s", "times", f"shapes {what}_ratio {name}", 2)
      for name in SHAPES for what in ("launch", "stop")),
    ("Spawn, exit and wait, 300 parents, on random nodes as Erlang's are", "a second", "churn/random churn_per_s",
     (1, "peers/erlang churn_per_s median")),
    ("on the parent's partners, which is the default", "a second", "churn churn_per_s", None),
    ("in its slowest 2 s", "a second", "churn slowest_window_per_s", None),
    ("and the daemons' growth in its second half", "%", "churn late_growth_percent", None),
    ("`kill` to one group of all the workers, p50", "ms", "big-group kill_group_ms p50", (1, "big-group stop_ms p50")),
    ("`kill` to one process, on the large cluster", "µs", "small-signals/1000 kill_process_us", (2, "small-signals/10 kill_process_us")),
    ("`kill` to a group of four, on the large cluster", "µs", "small-signals/1000 kill_group_us", (2, "small-signals/10 kill_group_us")),
    ("Kill and wait in quiet, p99", "ms", "flood quiet_ms p99", None),
    ("in a flood of look-ups, p99", "ms", "flood flooded_ms p99", (2, "flood quiet_ms p99")),
    ("One move, which includes its freeze, p99", "ms", "moves move_ms p99", 5),
    ("Moves, asked for all at once", "a second", "moves burst_moves_per_s", None),
    ("The balancer's moves on a lopsided farm", "a minute", "lopsided moves_per_minute", 3000),
    ("and processes that it moved twice", "", "lopsided moved_twice", None),
    ("Memory for each process", "KiB", "memory kib_per_process", 2),
    ("`vp ps --job` on a shot, p50", "ms", "memory ps_ms p50", 200),
    ("Starting the cluster", "s", "memory cluster_up_s", 20),
    ("An idle node's private memory", "MiB", "memory idle_mib_per_node", 10),
    ("The idle cluster", "cores", "memory idle_cores", 2),
]
PEERS = [("Distributed Erlang: compare managed processes", "peers/erlang", "user_kib"),
         ("One Linux kernel and bash: compare real programs", "peers/bash", "total_kib"),
         ("Slurm: compare real programs", "peers/slurm", "total_kib")]
CURVES = {"nodes": "nodes", "workers": "workers in the shot", "move-rate": "moves a minute"}


def look_up(results, path):
    for key in path.split():
        results = results.get(key) if isinstance(results, dict) else None
    return results


def show(number, unit=""):
    return "not measured" if number is None else f"{number:,.0f} {unit}" if number >= 100 else f"{number:.3g} {unit}"


def table(headings, rows):
    return "\n".join("| " + " | ".join(cell.strip() for cell in row) + " |" for row in [headings, ["---"] * len(headings), *rows])


def figure_row(results, what, unit, path, target):
    value = look_up(results, path)
    series, _, statistic = path.rpartition(" ")
    trials = look_up(results, f"{series} n")
    if trials and value is None and statistic == "p99":
        value, what = look_up(results, f"{series} max"), what.replace("p99", "worst (too few trials for a p99)")
    if trials:
        what += f", of {trials}"
    if isinstance(target, tuple):
        base = look_up(results, target[1])
        target = base and target[0] * base
    if look_up(results, path.split()[0] + " failed"):
        return [what, "**the run failed**", "", ""]
    if target is None or value is None:
        return [what, show(value, unit), "", ""]
    met = value >= target if unit.startswith("a ") else value <= target
    return [what, show(value, unit), show(target, unit), "yes" if met else "**no**"]


def peer_row(results, name, run, memory):
    return [name, *(show(look_up(results, f"{run} {key} median")) for key in ("launch_ms", "stop_ms", "churn_per_s", memory))]


def plot(results, curve, label, folder):
    runs = {int(name.split("/")[1]): run for name, run in results.items() if name.startswith(curve + "/") and "stop_ms" in run}
    if len(runs) < 2:
        return ""
    points = [(runs[x].get(curve, x), runs[x]) for x in sorted(runs)]
    xs = [x for x, _ in points]
    figure, panels = pyplot.subplots(1, 2, figsize=(9, 2.8), layout="constrained")
    for panel, (key, title) in zip(panels, (("stop_ms", "Ctrl-C to prompt"), ("launch_ms", "Launch"))):
        for statistic, name, style in (("p50", "median", "o-"), ("max", "worst", ".:")):
            panel.plot(xs, [run[key][statistic] for _, run in points], style, label=name)
        panel.set_xscale(**({"value": "symlog", "linthresh": 3000} if 0 in xs else {"value": "log"}))
        panel.set(title=title, xlabel=label, ylabel="ms", ylim=(0, None), xticks=xs, xticklabels=[f"{x:,}" for x in xs])
        panel.minorticks_off()
        panel.grid(alpha=0.3)
        panel.legend()
    figure.savefig(folder / f"by-{curve}.svg", metadata={"Date": None})
    return f"![Ctrl-C and launch times by {label}](by-{curve}.svg)"


def plot_churn(results, folder):
    if not look_up(results, "churn mib_by_window"):
        return ""
    figure, panels = pyplot.subplots(1, 2, figsize=(9, 2.8), layout="constrained")
    for panel, (key, title, unit) in zip(panels, (("per_s_by_window", "Spawn, exit and wait", "a second"),
                                                  ("mib_by_window", "Memory of all the daemons", "MiB"))):
        values = results["churn"][key]
        panel.plot(range(2, 2 * len(values) + 1, 2), values, ".-")
        panel.set(title=title, xlabel="seconds", ylabel=unit, ylim=(0, 1.1 * max(values)))
        panel.grid(alpha=0.3)
    figure.savefig(folder / "churn.svg", metadata={"Date": None})
    return "![The rate of churn, and memory, over time](churn.svg)"


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--results", type=Path, default=RESULTS)
    parser.add_argument("--page", type=Path, default=HERE.parent / "journal/full-benchmark.md")
    options = parser.parse_args()
    results = json.loads(options.results.read_text())
    matplotlib.rcParams.update({"svg.fonttype": "none", "svg.hashsalt": "vproc"})
    parts = [
        table(["", "measured", "target", "met"], [figure_row(results, *figure) for figure in FIGURES]),
        table(["Peers, medians", "launch, ms", "stop, ms", "finished a second", "KiB a worker"],
              [peer_row(results, *peer) for peer in PEERS]),
        table(["rate", "seconds, with its set-up", "met"],
              [[name, show(row["seconds"]), "yes" if row["met"] else "no"] for name, row in (look_up(results, "rates cases") or {}).items()]),
        *(plot(results, curve, label, options.page.parent) for curve, label in CURVES.items()),
        plot_churn(results, options.page.parent),
        table(["Run", "Command", "Commit", "Cores"],
              [[name, f"`{run['command']}`", run["commit"], str(run["cores"])] for name, run in results.items()]),
    ]
    body = "\n\n".join(filter(None, parts))
    options.page.write_text(re.sub(r"(?s)(<!-- figures -->\n).*(<!-- end of figures -->)",
                                   lambda match: f"{match[1]}{body}\n{match[2]}", options.page.read_text()))


if __name__ == "__main__":
    main()
