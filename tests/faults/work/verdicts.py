"""The checks of farm_work.py. Each yields one item a case: a complaint, or None.

A fault excuses only what it struck, and a check with no case fails.
"""
import collections
import hashlib
import re

from history import crashes_in
from worker import block_of, line_of

LOST = "killed by node failure"
LEFT_SUM = hashlib.sha256("".join(f"{number}\n" for number in range(1, 50001)).encode()).hexdigest()
TORRENT = 4_000_000  # Numbers, poured fast enough to need no trap.
VERDICT_SECONDS = 10
HARMLESS = ("short pause",)  # It ends before any lease does.
CRASH = re.compile(r"Segmentation fault|Bus error|Aborted|Illegal instruction|Bad system call|core dumped")
CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


def unless(fine, job, complaint):
    return None if fine else f"{job['kind']} {job['id']} (status {job['status']}): {complaint}; stderr {job['stderr'][-300:]!r}"


def jobs(events, *kinds):
    return [job for job in events["job"] if job["id"] and (not kinds or job["kind"] in kinds)]


def whole_funnels(events):
    return [job for job in jobs(events, "funnel") if job["status"] == 0]


def reaped(job):
    return {name: (int(status), reason) for name, status, reason in re.findall(r"^reaped (\S+) (\d+) (.*)$", job["stdout"], re.M)}


def faults_during(events, job):
    return [fault for fault in events["fault"] if fault["start"] < job["t"] and fault["t"] + VERDICT_SECONDS > job["start"]]


def was_struck(events, job, nodes):
    """Whether a fault that can kill struck one of those nodes, or one to which the job's processes were ordered from there."""
    places = {events["farm"][0]["home"], *nodes}
    orders = [order for order in events["order"] if order["job"] == job["id"] and job["start"] < order["t"] < job["t"]]
    for order in orders:
        if order["source"] in places:
            places.add(order["destination"])
    return any(places.intersection(fault["nodes"]) for fault in faults_during(events, job) if fault["kind"] not in HARMLESS)


def may_be_lost(events, job, nodes):
    return "node failure" in job["stderr"] and was_struck(events, job, nodes)


def nodes_of(events, job):
    """Where work/jobs.sh sends its processes. A need may be placed anywhere."""
    if job["kind"] == "needs":
        return range(1, events["farm"][0]["home"])
    used = {"pipeline": 4, "watchers": 4, "lockers": 4, "torrent": 3, "turns": 3, "bash_pipeline": 0,
            "scribbler": 1, "event_loop": 1, "shared_log": 1, "read_loop": 1}
    return job["nodes"][:used.get(job["kind"])]


def node_of_child(job, name):
    """Children are numbered from 1, in the order of their nodes. A funnel's first two nodes are for its reader."""
    return job["nodes"][int(name.split("-")[-1]) - 1 + 2 * (job["kind"] == "funnel")]


def failure_is_excused(events, job):
    """Its status must be one that the loss of a node gives, `vp run` must have said why, and the node must be the job's own."""
    was_told = any(line.startswith("vp: ") for line in job["stderr"].splitlines())
    return job["status"] in (1, 75, 137) and was_told and was_struck(events, job, nodes_of(events, job))


def written(job):
    """For each talker, its lines before the report of its end, and those after."""
    before, after, ended = collections.defaultdict(list), collections.defaultdict(list), set()
    for line in job["stdout"].splitlines()[1:]:
        word, writer, *_ = *line.split(), "", ""
        if word == "reaped":
            ended.add(writer)
        else:
            (after if writer in ended else before)[writer].append(line)
    return before, after


@check
def output_is_a_prefix(events):
    for job in jobs(events, "talkers", "funnel", "watchers"):
        for writer, lines in written(job)[0].items():
            wrong = [(number, line) for number, line in enumerate(lines, 1) if line != line_of(writer, number)]
            yield unless(not wrong, job, f"writer {writer} has {wrong[:2]}")


@check
def success_means_all_output(events):
    for job in jobs(events, "talkers", "funnel"):
        before = written(job)[0]
        for writer, (status, _) in reaped(job).items():
            if status == 0:
                yield unless(len(before[writer]) == job["arguments"][0], job, f"writer {writer} gave {len(before[writer])} lines")


@check
def output_precedes_its_effects(events):
    for job in jobs(events, "talkers") + whole_funnels(events):
        before = written(job)[0]
        for name, text in job["files"].items():
            writer, mark = name.removeprefix("marks-"), max(map(int, text.split()), default=0)
            yield unless(len(before[writer]) >= mark, job, f"writer {writer} marked {mark}, and gave {len(before[writer])} lines")


@check
def the_dead_are_silent(events):
    for job in jobs(events, "talkers", "funnel"):
        after = written(job)[1]
        for writer, (_, reason) in reaped(job).items():
            if reason == LOST:
                yield unless(not after[writer], job, f"writer {writer} went on with {after[writer][:2]}")
    for death in events["canary"]:
        yield None if death["last_tick"] < death["reported"] else f"a canary ran after its death was reported: {death}"


@check
def a_killed_daemons_programs_end_first(events):
    for fault in events["fault"]:
        if fault["kind"] == "bare SIGKILL":
            for death in events["canary"]:
                if death["node"] in fault["nodes"] and death["perched"] < fault["start"] < death["t"]:
                    was_fenced = death["last_tick_age"] > death["t"] - fault["start"] + 0.5  # By an earlier fault.
                    in_time = death["t"] - fault["start"] < VERDICT_SECONDS
                    yield None if (death["was_gone"] or was_fenced) and in_time else f"{death} after {fault}"


@check
def children_succeed_or_are_lost(events):
    """This is the check of the scribbler's memory and of the event loop too. A need is tried again, so it always succeeds."""
    for job in jobs(events, "talkers", "leavings", "scribbler", "event_loop", "needs") + whole_funnels(events):
        endings = reaped(job)
        yield unless(len(endings) == job["children"], job, f"{len(endings)} children were reported")
        for name, ending in endings.items():
            # A shell passes on the status of its last command, which may have been lost alone.
            is_loss = ending == (137, LOST) or ending == (137, "exited") and job["kind"] == "leavings"
            is_excused = is_loss and job["kind"] != "needs" and may_be_lost(events, job, [node_of_child(job, name)])
            yield unless(ending == (0, "exited") or is_excused, job, f"child {name} ended with {ending}")


@check
def losses_are_told(events):
    for job in jobs(events):
        if LOST in job["stdout"]:
            yield unless("node failure" in job["stderr"], job, "nothing was said of the loss")
        if job["status"] != 0:
            yield unless(failure_is_excused(events, job), job, "it failed with no fault on its nodes, or not as a fault makes it")
        if "node failure" in job["stderr"]:
            yield unless(was_struck(events, job, nodes_of(events, job)), job, "it told of a loss, and no fault had struck its nodes")


@check
def no_program_crashes(events):
    for job in events["job"]:
        yield unless(not CRASH.search(job["stderr"]), job, "one of its programs crashed")


@check
def checksums_are_right(events):
    for job in jobs(events, "pipeline", "bash_pipeline"):
        if job["status"] == 0:
            seed, blocks, *_ = job["arguments"]
            right = hashlib.sha256(b"".join(block_of(seed, number) for number in range(blocks))).hexdigest()
            yield unless(job["stdout"].splitlines()[1:] == [f"{right}  -"], job, f"it gave {job['stdout']!r}")


@check
def torrents_are_whole(events):
    right = hashlib.sha256("".join(f"{number}\n" for number in range(1, TORRENT + 1)).encode()).hexdigest()
    for job in jobs(events, "torrent"):
        if job["status"] == 0:
            yield unless(job["stdout"].splitlines()[1:] == [f"{right}  -"], job, f"it gave {job['stdout']!r}")


@check
def readers_skip_nothing(events):
    """A reader goes on just where the last one stopped. One that was lost before it told may have read up to its share."""
    for job in jobs(events, "turns"):
        least = most = 1000000
        has_told, nodes = False, (node for node in job["nodes"] for _ in ("few", "many"))
        for word, *rest in (line.split() for line in job["stdout"].splitlines()[1:]):
            if word == "took":
                yield unless(least <= int(rest[0]) <= most, job, f"a reader began at {rest[0]}, and not from {least} to {most}")
                least = most = int(rest[1]) + 1
            else:
                is_excused = may_be_lost(events, job, [next(nodes)]) and rest[1] == "137"
                yield unless(rest[1] == "0" and has_told or is_excused, job, f"a turn ended with {rest}")
                most += 0 if has_told else int(rest[0])
            has_told = word == "took"


@check
def subreapers_collect_once(events):
    for job in jobs(events, "adoption"):
        collected = re.findall(r"^collected (\d+) (-?\d+)$", job["stdout"], re.M)
        yield unless(len(dict(collected)) == len(collected), job, f"it collected {collected}")
        reapers_node, *nodes = job["arguments"]
        if "reaper 0\n" not in job["stdout"]:
            yield unless("reaper 137\n" in job["stdout"] and may_be_lost(events, job, [reapers_node]), job, f"it gave {job['stdout']!r}")
            continue
        orphans = re.findall(r"^(adopted|abandoned) (\d+)$", job["stdout"], re.M)
        spared = sum(not may_be_lost(events, job, [reapers_node, *line]) for line in zip(nodes, nodes[1:]))
        whole = [pid for _, pid in orphans if dict(collected).get(pid) == str(int(pid) % 100)]
        yield unless(spared <= len(whole) and len(orphans) <= 4, job, f"{spared} were spared, its orphans were {orphans}, and it collected {collected}")
        for fate, pid in orphans:
            right = [str(int(pid) % 100), "-9"]
            yield unless(fate == "adopted" and dict(collected).get(pid) in right, job, f"{pid} was {fate}, and it collected {collected}")


@check
def pidfds_are_ready_only_at_the_end(events):
    for job in jobs(events, "watchers"):
        before, after = written(job)
        for writer, watchers_node in zip("123", job["nodes"][1:]):
            yield unless(writer in reaped(job) or may_be_lost(events, job, [watchers_node]), job, f"the watchers saw {reaped(job)}")
        for writer in reaped(job):
            is_whole = len(before[writer]) == job["arguments"][0] or may_be_lost(events, job, [node_of_child(job, writer)])
            yield unless(is_whole and not after[writer], job, f"writer {writer} gave {len(before[writer])} lines, and then {after[writer][:2]}")


@check
def locks_exclude_or_their_loss_is_told(events):
    for job in jobs(events, "lockers"):
        moments = (list(map(float, text.split())) for text in job["files"].values())
        spans = sorted((ticks[0], ticks[-1]) for ticks in moments if ticks)
        was_told = job["status"] != 0 and "lock" in job["stderr"] and was_struck(events, job, job["arguments"])
        spared = sum(not may_be_lost(events, job, [node]) for node in job["arguments"])
        yield unless(2 * spared <= len(spans) <= 8, job, f"the lock was held {len(spans)} times")
        for earlier, later in zip(spans, spans[1:]):
            yield unless(earlier[1] < later[0] or was_told, job, f"the lock was held in {earlier} and in {later}")


def survivals(events, kind, right):
    for job in jobs(events, kind):
        lines = job["stdout"].splitlines()[1:]
        if lines[:1] == ["left"]:
            wrong = [pair for pair in zip(lines[1:], right) if pair[0] != pair[1]]
            # An append that a dead node has made cannot be told from another writer's. It fails, though it is there.
            was_told = ">>" in job["arguments"] and "nobody can tell" in job["stderr"] and was_struck(events, job, nodes_of(events, job))
            yield unless((job["status"] != 0) == was_told and lines[1:] == right, job, f"{len(lines) - 1} lines, with {wrong[:1]}")


@check
def shared_logs_survive(events):
    return survivals(events, "shared_log", ["log " + " ".join(map(str, range(1, 121)))])


@check
def read_loops_survive(events):
    return survivals(events, "read_loop", [f"read {number}" for number in range(1, 3001)])


@check
def leavings_are_brought(events):
    for job in jobs(events, "leavings"):
        for name, digest in re.findall(r"^found (\S+) (\w*)", job["stdout"], re.M):
            was_told = job["status"] != 0 and name in job["stderr"] and was_struck(events, job, [node_of_child(job, name)])
            yield unless(digest == LEFT_SUM or was_told, job, f"{name} has the sum {digest!r}")


def holdings(events):
    """Each stay of a need on a machine: its start, end, machine, node if it cannot have moved, cores and licences."""
    for job in jobs(events, "needs"):
        for text in job["files"].values():
            stays = []
            for moment, host, node, cores, licences in (line.split() for line in text.splitlines()):
                if not stays or stays[-1][2] != host:
                    stays.append([float(moment), None, host, None if job["moved"] else node, int(cores), int(licences)])
                stays[-1][1] = float(moment)
            yield from stays


def peaks(events):
    """What was in use as each stay began: the thing, the moment, the amount and the limit."""
    limits, stays = events["farm"][0], list(holdings(events))
    for start, _, host, node, _, _ in stays:
        running = [stay for stay in stays if stay[0] <= start < stay[1]]
        yield "licences", start, sum(stay[5] for stay in running), limits["licences"]
        yield f"cores of {host}", start, sum(stay[4] for stay in running if stay[2] == host), limits["cores"] * limits["nodes_each"]
        if node:
            yield f"cores of node {node}", start, sum(stay[4] for stay in running if stay[3] == node), limits["cores"]


@check
def nothing_is_overbooked(events):
    for thing, moment, amount, limit in peaks(events):
        yield None if amount <= limit else f"{amount} {thing} were in use at {moment}, of {limit}"
    for listing in events["nodes"]:
        over = [row for row in listing["rows"] if (row.get("cores_held") or 0) > events["farm"][0]["cores"]]
        yield f"vp nodes shows {over}" if over else None


@check
def no_room_is_lost(events):
    for end in events["room at the end"]:
        yield None if end["status"] == 0 and not end["held"] else f"at the end: {end}"


@check
def neighbours_get_their_due(events):
    for seen in events["neighbour"]:
        is_excused = seen["saw"] in seen["if_nodes_died"] and faults_during(events, seen)
        yield None if seen["saw"] in seen["right"] or is_excused else str(seen)


@check
def no_daemon_aborts(events):
    hostile = {event["job"] for event in events["hostile job"]}
    for log in events["log"]:
        crashes = crashes_in(log, hostile)
        yield f"{log['name']} has {crashes}" if crashes else None


@check
def everything_finishes(events):
    yield from (hang["what"] for hang in events["hang"])
    for job in events["job"]:
        is_excused = job["kind"] == "read_loop" and any(job["nodes"][0] in fault["nodes"] for fault in faults_during(events, job))
        yield unless(job["id"] or is_excused, job, "it did not start")


def judge(record):
    events = collections.defaultdict(list)
    for event in record:
        events[event["event"]].append(event)
    print("faults:", dict(collections.Counter(fault["kind"] for fault in events["fault"])))
    print("jobs, by status:", dict(sorted(collections.Counter(f"{job['kind']} {job['status']}" for job in events["job"]).items())))
    print("moves:", dict(collections.Counter(answer for moves in events["moves"] for answer in moves["answers"])))
    print("steps of the change of the secret:", len(events["secret"]))
    for kind in ("shared_log", "read_loop"):
        struck = [job for job in jobs(events, kind) if any(
            death["node"] == job["nodes"][0] and job["start"] < death["t"] < job["t"] for death in events["canary"])]
        print(f"{kind}: {len(struck)} ran through the death of the node where they began")
    print(f"a limit on room was reached {sum(amount == limit for _, _, amount, limit in peaks(events))} times")
    broken = 0
    for function in CHECKS:
        cases = list(function(events))
        complaints = [case for case in cases if case]
        print(f"{'BROKEN' if complaints else 'held' if cases else 'NO CASE':>8} {function.__name__}: {len(complaints)} of {len(cases)} cases wrong")
        for complaint in complaints[:4]:
            print(f"{'':9}{complaint[:900]}")
        broken += bool(complaints) or not cases
    return 1 if broken else 0
