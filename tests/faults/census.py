"""What a cluster holds when no job is running. Taken before and after a campaign, the two should agree."""
import contextlib
import json
import os
import re
from pathlib import Path

from client import vp


def _ask(*words):
    done = vp(*words, "--json")
    return json.loads(done.stdout) if done.returncode == 0 else None


def descendants(pid):
    """The PID and name of each, parents first. One that ends meanwhile may hide its family."""
    with contextlib.suppress(FileNotFoundError, ProcessLookupError):
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child in (task / "children").read_text().split():
                yield int(child), Path(f"/proc/{child}/comm").read_text().strip()
                yield from descendants(child)


def _daemon(pid):
    folder = Path(f"/proc/{pid}")
    links = [os.readlink(entry) for entry in (folder / "fd").iterdir()]
    sockets = sum(link.startswith("socket:") for link in links)
    names = [name for _, name in descendants(pid)]
    if names == ["vpd-spawner"] and re.search(r" - (fuse\.)?nfs4? ", (folder / "mountinfo").read_text()):
        names = []  # A client of a file server keeps its idle spawner, which knows whose cached pages are fresh.
    return {"pid": pid, "sockets": sockets, "files": len(links) - sockets,
            "programs": names,
            "kib": int(re.search(r"RssAnon:\s*(\d+)", (folder / "status").read_text())[1])}


def _total(metrics, name):
    values = re.findall(rf"^vproc_node_{name}\S* (\d+)", metrics, re.MULTILINE)
    assert values, f"vp metrics has no {name}"
    return sum(map(int, values))


def take():
    """None if the cluster cannot tell just now. Daemons are measured only if they are on this machine."""
    nodes, processes, jobs, metrics = _ask("nodes"), _ask("ps"), _ask("jobs"), vp("metrics").stdout
    if None in (nodes, processes, jobs) or "vproc_nodes_unanswered 0" not in metrics:
        return None
    try:
        daemons = {row["node"]: _daemon(row["pid"]) for row in _ask("cluster", "status") or [] if row["node"] and row["pid"]}
    except (FileNotFoundError, ProcessLookupError):  # A descriptor was closed, or a program ended, as it was being counted.
        return None
    return {"not_up": [row["node"] for row in nodes if row["state"] != "up"],
            "processes": [row for row in processes if row["pid"] != 1][:20],
            "running_jobs": [row for row in jobs if row["state"] == "running"][:20], "listed_jobs": len(jobs),
            "reserved_ids": _total(metrics, "tracked_ids"), "table_entries": _total(metrics, "table_entries"),
            "daemons": daemons}


def is_quiet(census):
    """A spawner, and the agents under it, end a few seconds after their last work."""
    has_spawner = any("vpd-spawner" in daemon["programs"] for daemon in census["daemons"].values())
    return not (has_spawner or census["not_up"] or census["processes"] or census["running_jobs"]
                or census["reserved_ids"] != census["listed_jobs"])
