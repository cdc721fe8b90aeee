"""Other users, lasting faults, file servers and slow readers."""
import re

from . import judge
from .answers import Lives
from .failures import canaries_in_place
from .streams import first_gap


def was_starved(story, start, end):
    return any(fault.kind == "starvation" for fault in story.faults_in(start, end))


def is_refused_for_nodes_that_must_stay(story, fault):
    """Only one node or a tenth may be removed for want of a data path (P43), and a listing may not leave the others out (P11)."""
    if fault.kind != "lasting lack of TCP" or len(fault.of("out")) <= max(1, len(story.nodes) // 10):
        return False
    *whole, partial = [call for call in story.commands("ps") if call.facts.get("trial") == fault.victims["fault"]] or [None]
    gaps = named_gaps(partial.complaints) if whole and partial.status == 0 else set()
    return {call.status for call in whole if not call.was_killed} == {75} and gaps and gaps <= set(fault.of("out"))


@judge(12, 13, 18, 53, 160)
def healthy_nodes_are_served(story, findings):
    faults = {fault.victims.get("fault"): fault for fault in story.faults}
    for call in story.calls.values():
        for note in call.noted("served"):
            fault = faults[note["trial"]]
            promises = {"stalled files": 53, "endless failures": 160}.get(fault.kind, (12, 13) if note["wish"] == "Ctrl-C" else 18)
            if not note["in_time"] and was_starved(story, note["t"] - 10, note["t"]):
                findings.excuse(promises, "a daemon or the check got no processor")
            elif not note["in_time"] and note["wish"] == "a listing" and is_refused_for_nodes_that_must_stay(story, fault):
                findings.excuse(promises, "more nodes had no TCP than may be removed: the listing gave 75, and --partial named them (a stated limit)")
            else:
                findings.expect(promises, note["in_time"], f"{call}: {note['wish']} waited too long for {fault}, in which it had no share. {call.complaints[-200:]}")


@judge(40, 77)
def jobs_end_through_a_stall(story, findings):
    for job in story.of_script("sleeper"):
        for note in job.noted("released"):
            if not story.doomed(job.start, min(job.end, note["t"])):
                findings.expect((40, 77), note["in_time"] and job.status == 0,
                                f"{job}: it was released while etcd stalled, and had not given 0 by {note['t']:.0f}. {job.complaints}")


@judge(21, 54, 56, 62)
def nobody_gains_a_right(story, findings):
    for job in story.of_script("rights"):
        user = str(job.facts["user"])
        for line in job.lines:
            if line.word == "is" and line.rest:
                findings.expect(54, line.rest == [user, user], f"{job}: a program of user {user} had the user and groups {line.rest}")
            elif line.word == "trespass":
                findings.broke(56 if "stranger" in line.rest else 54, f"{job}: {' '.join(line.rest)}")
    for call in story.of_kind("trespass"):
        promise, got_output = 62 if call.words[0] in ("drain", "balance") else 56, call.words[0] == "attach" and call.out
        if call.status in (0, 1) or got_output:
            findings.expect(promise, call.status == 1 and not got_output, f"{call} was a stranger's, and was not refused")
    for call in story.of_kind("visit"):
        for note in call.noted("render"):
            findings.expect((21, 54), note["kept"], f"{call} was a stranger's, and removed the artist's files from a folder with the name of the job's old TMPDIR")


@judge(58, between_machines=True)
def revoked_tickets_are_void(story, findings):
    for call in story.of_kind("revoked"):
        if call.out or not call.was_killed:
            findings.expect(58, call.status != 0 and not call.out, lambda: f"{call} ran a job through node {call.facts['via']} with a revoked ticket. "
                            + story.describe_faults(call.start, call.end))


@judge(20, 118)
def caches_hide_nothing(story, findings):
    for job in story.of_script("appends"):
        frames, lines = job["root"].said("frames"), sorted((job.file("log") or "").splitlines())
        if job.status == 0 and frames and frames.rest == ["0"]:
            findings.expect(20, lines == [f"frame {k}" for k in range(1, 9)],
                            f"{job}: eight frames appended a line each, and the log has {lines}. " + story.describe_faults(job.start, job.end))
    for job in story.of_script("rereads"):
        for line in job["root"].all("counted"):
            how, written, *found = line.rest
            if found:  # Else the answer was lost with the node of the subshell that held it.
                findings.expect(118, found == [written], f"{job}: {written} lines were written, and a process that was then {how} found {found[0]}. "
                                f"It said: {job.complaints or 'nothing'}. " + story.describe_faults(job.start, line.t))


@judge(77, 103)
def slow_readers_get_everything(story, findings):
    for call in story.of_kind("slow reader"):
        if call.signals and not call.was_killed:
            numbers = [int(line) if line.isdigit() else -1 for _, line in call.out]
            findings.expect((77, 103), not first_gap(numbers) and (call.status != 0 or len(numbers) == call.facts["count"]),
                            f"{call} gave {call.status} after {call.signals[0]['signal']}, and its reader got {len(numbers)} of {call.facts['count']} lines")


@judge(69)
def drains_say_what_stays(story, findings):
    for call in story.commands("drain"):
        if call.status in (0, 1):
            findings.expect(69, call.status == 0 or call.err or call.out, f"{call} gave 1, and named nothing")


@judge(68, 75)
def drained_nodes_stay_empty(story, findings):
    for call in story.commands("ps"):
        if "emptied" in call.facts and call.rows is not None:
            there = [row for row in call.rows if row.node == call.facts["emptied"] and row.state != "zombie" and row.pid != 1]
            findings.expect((68, 75), not there, f"{call}: the drain of node {call.facts['emptied']} had returned 0, and it has {there[:3]}")


def named_gaps(text):
    return {node for first, last in re.findall(r"(\d+)(?:-(\d+))?", text) for node in range(int(first), int(last or first) + 1)}


@judge(65)
def partial_listings_name_their_gaps(story, findings):
    """A canary that stays on one node, and is seen before and after a listing, is in it, or else its node is named."""
    lives, canaries = Lives(story), list(canaries_in_place(story))
    for call in story.commands("ps"):
        if "--partial" not in call.words or call.status != 0 or call.rows is None:
            continue
        listed, gaps = {row.pid for row in call.rows}, named_gaps(call.complaints)
        for job, canary, node, _, moved in canaries:
            if canary.ready_before(call.start) and call.end < min(moved, lives.existed.get((job.id, canary.pid), 0)):
                findings.expect(65, canary.pid in listed or node in gaps,
                                lambda: f"{call} leaves out {canary.pid} on node {node}, and said: {call.complaints or 'nothing'}")


@judge(57, between_machines=True)
def outsiders_start_no_job(story, findings):
    for call in story.of_kind("outsider"):
        if call.out or not call.was_killed:
            findings.expect(57, call.status != 0 and not call.out, lambda: f"{call} ran a job of a user who is on no access list, through node "
                            f"{call.facts['via']}. " + story.describe_faults(call.start, call.end))


@judge(60, between_machines=True)
def the_network_reads_and_forges_nothing(story, findings):
    """A dead node's old heartbeats must not keep it alive, nor may damaged ones harm another."""
    for event in story.events["tapped"]:
        if event["segments"]:
            findings.expect(60, not event["legible"], f"at {event['t']:.1f} the switch could read {event['legible']}")
    for fault in story.faults:
        for call in story.commands("nodes") if fault.of("replayed") else ():
            if call.rows and fault.start + 10.5 < call.start and call.end < fault.end - 1 and story.faults_in(fault.start, call.end) == [fault]:
                down = [row[0] for row in call.rows if row[1] == "down"]
                findings.expect(60, down == fault.of("crashed"), f"{call}: datagrams were replayed during {fault}, and the nodes {down} are down")


@judge(145)
def no_work_nodes_hold_nothing(story, findings):
    """The first process of a job that it starts is there until it has left, but does not run."""
    for call in story.commands("ps"):
        if "workless" in call.facts and call.rows is not None:
            there = [row for row in call.rows if row.node == call.facts["workless"] and row.pid not in (1, row.job)]
            findings.expect(145, not there, f"{call}: node {call.facts['workless']} takes no work, and has {there[:3]}")
    for call in story.commands("run"):
        if "workless" in call.facts and call.out:
            findings.expect(145, all(line != str(call.facts["workless"]) for _, line in call.out), f"{call} ran on a node that takes no work")
    for job in story.of_script("detached"):
        rows = [call.rows[0] for call in job.about if call.rows and not call.facts.get("killed")]
        if "workless" in job.facts and rows and not was_starved(story, job.start, job.gone):
            is_whole = len(job.processes) == 4 and all(process.said("exit") for process in job.processes.values())
            findings.expect(145, is_whole and rows[0].get("status") == 0 and "node failure" not in rows[0].get("notices", ""),
                            f"{job}: node {job.facts['workless']} took no work, and was switched off under it. Its record is {rows[0]}")


@judge(61)
def vandals_harm_only_themselves(story, findings):
    for call in story.of_kind("beside a vandal"):
        if not story.faults_in(call.start - 2, call.end):
            findings.expect(61, call.status == 0 and [line for _, line in call.out] == ["served"],
                            f"{call} gave {call.status}, beside a stranger's {call.facts['way']} messages to node {call.facts['via']}. {call.complaints}")
