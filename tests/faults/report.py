"""Holds a record to every check, says what was found, and draws the timeline."""
import collections

import history
import job_checks
import timeline
from checks import CHECKS
from record import Record


def unclaimed(faults, neighbours, soak=False):
    """The checks that a campaign of that kind cannot meet. It meets each of the others for certain."""
    needs = {"crashes_are_reported_in_time": faults, "neighbours_get_their_due": neighbours, "nothing_leaks": soak}
    return [name for name, is_met in needs.items() if not is_met]


def verdicts(record):
    """For each check, how many cases it judged and what it found wrong."""
    judged = {check.__name__: list(check(record)) for check in CHECKS}
    return {name: (len(cases), [case for case in cases if case]) for name, cases in judged.items()}


def latencies(record):
    """For each kind of operation, when each began and how long it took."""
    found = collections.defaultdict(list)
    for job in record.jobs.values():
        for call in job.calls:
            if call.op in ("kill", "ps") and call.status == 0:
                found[call.op].append((call.start, call.t - call.start))
        found["move"] += [(move.start, move.t - move.start) for move in job.moves if move.answer == "ok"]
        if job.start.kind == "shot" and job.press and job.end:
            found["Ctrl-C"].append((job.press.t, job.end.t - job.press.t))
    for fault, _, seconds, applies in job_checks.crash_reports(record):
        found["crash report" if applies else "report, no majority"].append((fault.start, seconds))
    return {name: points for name, points in found.items() if points}


def tally(items):
    return ", ".join(f"{count} {name}" for name, count in collections.Counter(items).most_common())


def judge(folders, not_claimed=()):
    """A check with no case fails, unless it is among those that the campaign has said it does not meet."""
    record = Record(history.load(*(path for folder in folders for path in folder.rglob("*.jsonl*"))))
    print(f"{len(record.faults)} faults in {record.end - record.start:.0f} s: {tally(f.kind for f in record.faults)}")
    print(f"aimed at: {tally(fault.aim for fault in record.faults)}")
    print(f"jobs: {tally(job.start.kind for job in record.jobs.values() if job.texts)}")
    print(f"moves: {tally(move.answer for move in record.events['move'])}")
    times = latencies(record)
    for name, points in times.items():
        seconds = sorted(seconds for _, seconds in points)
        print(f"{name:>20}: {len(seconds):6} times, median {seconds[len(seconds) // 2]:.3f} s, worst {seconds[-1]:.3f} s")
    for census in record.events["census"]:
        print(f"{census.name}: {census.listed_jobs} listed jobs, {census.reserved_ids} reserved IDs, "
              f"{census.table_entries} entries in the core's tables")
    for node, before, after in job_checks.long_lived_daemons(record):
        print(f"node {node}: " + ", ".join(f"{what} {before[what]} to {after[what]}" for what in ("kib", "files", "sockets")))
    broken = 0
    for name, (cases, complaints) in verdicts(record).items():
        verdict = "BROKEN" if complaints else "held" if cases else "not met" if name in not_claimed else "NO CASE"
        print(f"{verdict:>8} {name}: {len(complaints)} of {cases} cases wrong")
        for complaint in complaints[:4]:
            print(f"{'':9}{complaint[:700]}")
        broken += verdict in ("BROKEN", "NO CASE")
    (folders[0] / "timeline.svg").write_text(timeline.draw(record, times))
    print(f"{broken} checks failed. The timeline is {folders[0] / 'timeline.svg'}")
    return 1 if broken else 0
