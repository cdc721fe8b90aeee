"""The promises about jobs, nodes and the cluster as a whole. See checks.py."""
import collections
import re
import signal

from checks import LOST, RETRYABLE, check, unless
from history import crashes_in
from record import AFTERMATH, NODE_FAILURE

PROMISED = 10  # Seconds from a crash to its report.
CRASHES = ("crash", "restart", "power loss", "daemon dies")
INTERRUPTED, TERMINATED, HUNG_UP = (128 + number for number in (signal.SIGINT, signal.SIGTERM, signal.SIGHUP))
STATUSES = {"crowd": 42, "family": 42, "hoppers": 42, "sender": 0, "pipeline": 0, "detached": 0, "logged": 0,
            "shot": INTERRUPTED, "storm": 128 + signal.SIGUSR1, "canaries": TERMINATED, "killed client": -signal.SIGKILL}
BROKEN_PIPELINE = (1, 128 + signal.SIGPIPE)


@check
def jobs_end_with_their_status(record):
    """`vp run` and `vp wait` give the first process's status, and no process outlives the prompt."""
    for job in (job for job in record.jobs.values() if job.end):
        kind, status = job.start.kind, job.end.status
        never_began = status == RETRYABLE and not job.texts and (
            record.could_be_away(job.start.node, job.start.t, job.end.t) if "is not running" in job.end.stderr
            else record.disturbed(job.start.t, job.end.t))
        is_broken_pipeline = kind == "pipeline" and status in BROKEN_PIPELINE and "vp: " in job.end.stderr
        broken = record.could_lose(job) and (status == LOST or is_broken_pipeline)
        broken = broken and kind != "canaries" and not job.is_pinned()  # Their parents are on a node that no fault strikes.
        yield unless(status == STATUSES[kind] or never_began or broken, f"{job} ended with {job.end}")
        for call in job.asked("wait"):
            if call.status != RETRYABLE and kind != "logged":
                wanted = job.start.wanted if kind == "detached" else HUNG_UP if status < 0 else status
                unseen_loss = (kind == "detached" or status < 0) and record.could_die(job.start.t, call.t)
                yield unless(call.result and (call.status == wanted or call.status == LOST and unseen_loss),
                             f"{job} ended with {status}, but {call}")
        for call in job.asked("ps"):
            if hasattr(call, "afterwards"):
                yield unless(not call.result, f"{job} left {call.result}")


@check
def only_struck_nodes_are_blamed(record):
    """Each node that `vp run` names as having failed under its job may have."""
    for job in (job for job in record.jobs.values() if job.end):
        named = " ".join(re.findall(rf"{NODE_FAILURE} \(nodes? (\d+(?:, \d+)*)[ )]", job.end.stderr))
        wrong = [node for node in map(int, re.findall(r"\d+", named)) if not record.could_die(job.start.t, job.end.t, node)]
        yield unless(not wrong, f"{job} blames {wrong}: {job.end.stderr}")


@check
def output_files_lose_nothing(record):
    """A detached job that succeeds has left all its lines in its file. One that a fault ends has left the first of them."""
    for log in record.events["output file"]:
        job = record.jobs[log.run]
        whole = "".join(f"{number}\n" for number in range(1, job.start.lines + 1))
        was_refused = any(fault.kind == "full disk" and fault.nodes for fault in record.faults_between(job.start.t, log.t, 1))
        was_cut_short = log.status in (1, LOST) and whole.startswith(log.text) and record.could_die(job.start.t, log.t)
        yield unless(log.text == whole if log.status == 0 else was_cut_short or was_refused, f"{job}: {log}")


def shot_statuses(job):
    """For each parent of a shot, what each of its children should end with, and which ones exit by themselves."""
    wanted, leavers, first = {"shot": [group % 100 for group in range(len(job.start.sizes))]}, {"shot": ()}, 0
    for group, size in enumerate(job.start.sizes):
        kinds = [(k * 7919 + job.start.seed) % 10007 for k in range(first, first + size)]
        wanted[str(group)] = [{0: kind % 100 + 1, 1: kind % 100 + 1, 2: kind % 100}.get(kind % 20, INTERRUPTED)
                              for kind in kinds]
        leavers[str(group)] = {index for index, kind in enumerate(kinds) if kind % 20 == 2}
        first += size
    return wanted, leavers


def was_hurried(record, job):
    """Whether Ctrl-C could catch a worker between its "up" and its exit. The main job gives it half a second,
    so only a fault that began by then, and whose effects lasted until Ctrl-C, can have held it."""
    due = job.press.last_heard + 0.5
    return job.press.t < due or any(job.press.t <= fault.t + AFTERMATH for fault in record.faults_between(job.start.t, due, 2))


@check
def shots_collect_every_status(record):
    """Each parent of a shot reports once, with each child's own status or a node failure."""
    for job in (job for job in record.of_kind("shot") if job.end and job.press):
        (wanted, leavers), could_lose = shot_statuses(job), record.could_lose(job)
        hurried = was_hurried(record, job)
        launched = job.press.counts.get("up") == sum(job.start.sizes) and job.press.counts.get("ready") == len(wanted)
        told, reports = collections.defaultdict(dict), collections.defaultdict(list)
        for word, parent, *rest in job.texts:
            if word == "status":
                told[parent][int(rest[0])] = (int(rest[1]), " ".join(rest[2:]))
            elif word == "collected":
                reports[parent].append(int(rest[0]))
        yield unless(job.end.counts.get("up", 0) <= sum(job.start.sizes), f"{job}: too many workers started")
        for parent, statuses in wanted.items():
            if not reports[parent]:  # It died with its node, or its own `sleep` did, or it had not set its trap.
                explained = not launched or could_lose and (
                    parent == "shot" or not reports["shot"] or told["shot"].get(int(parent), (0,))[0] == LOST)
                yield unless(explained, f"{job}: no report from {parent}")
                continue
            count, wrong = reports[parent][0], []
            for index, own in enumerate(statuses[:count]):
                status, reason = told[parent].get(index, (INTERRUPTED, ""))
                lost = status == LOST and could_lose and reason in (NODE_FAILURE, "exited")
                early = not launched and (status == TERMINATED or parent == "shot" and status == INTERRUPTED)
                caught_leaving = hurried and status == TERMINATED and index in leavers[parent]
                if not (status == own or lost or early or caught_leaving):
                    wrong.append((index, status, reason, own))
            yield unless(len(reports[parent]) == 1 and not wrong and (count == len(statuses) or not launched),
                         f"{job}: {parent} collected {reports[parent]} of {len(statuses)}, wrongly {wrong[:3]}")


def canaries(record):
    return [(job, canary) for job in record.of_kind("canaries") for canary in job.canaries()]


def crash_reports(record):
    """For each crash of a node that held a canary: the fault, the seconds to the report, and whether the 10 s applied."""
    crashes = collections.defaultdict(list)
    for fault in record.faults:
        for node in fault.nodes if fault.kind in CRASHES else []:
            crashes[node].append(fault)
    for job, canary in canaries(record):
        end = canary.reported or (job.press.t if job.press else record.end)
        fault = next((fault for fault in crashes[canary.node] if canary.perched < fault.start < end), None)
        if fault and (canary.reported or end > fault.start + PROMISED):
            applies = not record.lacked_majority(fault.start, min(end, fault.start + PROMISED))
            yield fault, canary, end - fault.start, applies


@check
def crashes_are_reported_in_time(record):
    """Within 10 s while a majority of the coordinators and of etcd lives, and in the end in any case."""
    for fault, canary, seconds, applies in crash_reports(record):
        yield unless(canary.reported and (seconds <= PROMISED or not applies), f"{seconds:.1f} s for {canary} after {fault}")


@check
def no_healthy_node_dies(record):
    """A node is declared dead only after a fault of its own: not for a short pause, a stall, or others' faults."""
    for _, canary in canaries(record):
        yield unless(not canary.reported or record.could_die(canary.perched, canary.reported, canary.node),
                     f"{canary} died of nothing")
    yield from (f"{death.name} died by itself before {death.t}" for death in record.events["daemon died"])


@check
def neighbours_get_their_due(record):
    """Work on a file server that stalled comes out whole, an attacker is refused, and an attacker's jobs can be ended."""
    for seen in record.events["neighbour"]:
        excused = seen.saw in seen.if_nodes_died and record.could_die(seen.start, seen.t)
        yield unless(seen.saw in seen.right or excused, f"{seen.what} gave {seen.saw!r} at {seen.t}")
    for attack in record.events["attack"]:
        yield unless(attack.status >= 0 or attack.status == -signal.SIGINT, f"vp run crashed in {attack}")


@check
def no_daemon_aborts(record):
    """Nor does a spawner or an agent, whatever faults there were."""
    hostile = {event.job for event in record.events["hostile job"]}
    for log in record.events["log"]:
        crashes = crashes_in(vars(log), hostile)
        yield unless(not crashes, f"{log.name} has {crashes}")


@check
def everything_finishes(record):
    """Once the faults stop, each call is answered and each job ends: so no fork escaped its group's signal."""
    yield from (f"still waiting for {hang.what}" for hang in record.events["hang"])
    yield from (unless(job.end, f"{job} never ended") for job in record.jobs.values())


@check
def nothing_is_left(record):
    """At the end all nodes are up, and hold no process, job, real program or ID but those of the listed jobs."""
    for census in record.events["census"]:
        programs = {node: daemon["programs"] for node, daemon in census.daemons.items() if daemon["programs"]}
        for what in (census.not_up, census.processes, census.running_jobs, programs):
            yield unless(not what, f"{census.name}: {what}")
        yield unless(census.reserved_ids == census.listed_jobs,
                     f"{census.name}: {census.reserved_ids} IDs are reserved, for {census.listed_jobs} jobs")


def long_lived_daemons(record):
    """Each daemon that lived through a soak: its node, and its measures before and after."""
    censuses = {census.name: census.daemons for census in record.events["census"]}
    return [(node, censuses["before"][node], after) for node, after in censuses.get("after soak", {}).items()
            if censuses["before"][node]["pid"] == after["pid"]]


@check
def nothing_leaks(record):
    """After a soak a daemon has no more files than before, two sockets a peer at most, and its memory is within
    a quarter and 2 MiB (a coordinator's 1,000 job records) of where it was."""
    for node, before, after in long_lived_daemons(record):
        peers = len(record.events["census"][-1].daemons)
        yield unless(after["files"] <= before["files"] and after["sockets"] <= 2 * peers + 8
                     and after["kib"] <= 1.25 * before["kib"] + 2048, f"node {node} went from {before} to {after}")
