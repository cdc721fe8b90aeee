"""What changes of membership take on a loaded cluster of this machine, by its coordinators' logs."""
import argparse
import datetime
import re
import time
from collections.abc import Callable
from pathlib import Path

from farm import Farm
from modes.turnover import Figures, Nodes, comes_true, load
from shot import now, require

VIEW_LINE = re.compile(r"^(\S+ \S+) .*view (\d+)(: | has settled)(.*)$", re.MULTILINE)
TRIALS = 5


class Logs:
    def __init__(self, nodes: Nodes) -> None:
        seats = [row["node"] for row in nodes.cluster.ask("nodes") if row["role"] == "coordinator"]
        self.paths = [Path(row["log"]) for row in nodes.cluster.ask("cluster", "status") if row["node"] in seats]

    def read(self) -> tuple[dict[int, float], dict[int, float], set[int]]:
        """When a coordinator first had each view, when the last saw it settle, and the nodes that the views dropped."""
        made: dict[int, float] = {}
        settled: dict[int, float] = {}
        dropped: set[int] = set()
        for path in self.paths:
            for stamp, number, kind, rest in VIEW_LINE.findall(path.read_text()):
                moment, view = datetime.datetime.fromisoformat(stamp).timestamp(), int(number)
                if kind == ": ":
                    made[view] = min(moment, made.get(view, moment))
                    dropped.update(map(int, re.findall(r"\d+", rest.partition("dropped")[2])))
                else:
                    settled[view] = max(moment, settled.get(view, moment))
        return made, settled, dropped

    def time_view(self, cause: Callable[[], object]) -> int:
        """Milliseconds from the commit of the view that it causes until that has settled."""
        before = max(self.read()[0])
        cause()
        require(comes_true(lambda: max(self.read()[1]) > before, 60), "no view has settled")
        time.sleep(1.5)
        made, settled, _ = self.read()
        return round((settled[max(settled)] - made[before + 1]) * 1000)


def views(farm: Farm, options: argparse.Namespace) -> Figures:
    """A quarter of the nodes join at once, and none may be lost. Then single views, for a death and a join by turns."""
    nodes = Nodes(farm, spares_coordinators=True)
    logs = Logs(nodes)
    absent = nodes.leave(len(farm.system.nodes) // 4)
    require(comes_true(lambda: not nodes.daemons().keys() & absent, 120), "some nodes did not leave")
    load(nodes, options)
    began = now()
    nodes.cluster.do("cluster", "restart", *absent)
    joined = now() - began
    nodes.stopped.clear()
    nodes.mend(left_out=0)

    deaths, joins, struck = [], [], set(absent)
    for _ in range(TRIALS):
        deaths.append(logs.time_view(lambda: struck.update(nodes.silence())))
        joins.append(logs.time_view(nodes.join))
    lost = [row["node"] for row in nodes.cluster.ask("cluster", "status")
            if row["node"] and "declared dead" in Path(row["log"]).read_text()]
    lost += sorted(logs.read()[2] - struck)
    require(not lost, f"{len(lost)} healthy nodes were lost, such as {lost[:8]}")
    return {"others": options.others, "joiners": len(absent), "all_joined_s": round(joined, 2),
            "death_ms": sorted(deaths), "join_ms": sorted(joins)}
