"""The promises about processes. A check yields one item for each case that it judges: None, or what is wrong."""
import collections

from record import NODE_FAILURE
from workloads import CLIENT_SIGNALS, PROCESS_SIGNALS

UNKNOWN, RETRYABLE, LOST = 69, 75, 137
PERSISTENCE = 12  # Seconds for which `vp migrate` looks for a node before it says that it cannot tell.
AT_ONCE = 1  # Second. A listing or a kill that meets another node's fault waits far longer than this for its verdict.
Row = collections.namedtuple("Row", "pid ppid pgid job node origin state")
CHECKS = []


def check(function):
    CHECKS.append(function)
    return function


def unless(fine, complaint):
    return None if fine else complaint


def listings(job):
    return [(call, [Row(*row) for row in call.result]) for call in job.asked("ps") if isinstance(call.result, list)]


@check
def one_copy(record):
    """A process's lines are numbered 1, 2, 3...: no second copy, no old image, no line lost or repeated."""
    for job in record.jobs.values():
        for pid, lines in job.by_pid.items():
            wrong = next((line for count, line in enumerate(lines, 1) if line.count != count), None)
            yield unless(not wrong, f"{job}: {pid} is out of step at {wrong}")


@check
def moves_tell_the_truth(record):
    """After success a process is at the destination, and after any other answer at its source."""
    for job in record.of_kind("hoppers"):
        for line in job.by_word["hop"]:
            status, source, destination, place = line.rest
            yield unless(place == (destination if status == "0" else source), f"{job}: {line}")
        place, move = next((int(line.rest[0]) for line in job.by_word["sitting"]), None), None
        for call in job.calls:
            if call.op == "migrate":
                move, place = call, {0: call.destination, UNKNOWN: None}.get(call.status, place)
            elif move and call.op == "ps" and call.status == 0:
                for row in (Row(*row) for row in call.result if row[0] == move.pid and row[6] != "zombie"):
                    yield unless(place in (row.node, None), f"{job}: {move.pid} is on {row.node} after {move}")
                    place = row.node


@check
def ids_are_unique(record):
    """No PID is in use in two jobs at once, or changes its origin; no listed job's ID is given again."""
    last_use = {}
    lives = sorted((lines[0].t, lines[-1].t, pid, str(job)) for job in record.jobs.values()
                   for pid, lines in job.by_pid.items())
    for first, last, pid, job in lives:
        until, other = last_use.get(pid, (0, None))
        yield unless(until < first, f"{pid} is in both {other} and {job}")
        last_use[pid] = (last, job)
    for job in record.jobs.values():
        origins = collections.defaultdict(set)
        for row in (row for _, rows in listings(job) for row in rows):
            origins[row.pid].add(row.origin)
        yield from (f"{job}: {pid} has origins {found}" for pid, found in origins.items() if len(found) > 1)
    leaders = [line.pid for job in record.jobs.values() for line in job.by_word["leader"]]
    yield from (f"two jobs are named {pid}" for index, pid in enumerate(leaders) if pid in leaders[max(0, index - 500):index])


Send = collections.namedtuple("Send", "signal target status")  # The status is None if the sender never learned it.


def client_sends(job):
    """Calls under one request ID are one send, which succeeded if any of them did."""
    requests = collections.defaultdict(list)
    for call in job.asked("kill"):
        if hasattr(call, "request"):
            requests[call.request].append(call)
    for calls in requests.values():
        statuses = [call.status for call in calls]
        yield Send(calls[0].signal, calls[0].target, 0 if 0 in statuses else 1 if 1 in statuses else None)


def process_sends(record, job):
    for source in [job] + [other for other in record.of_kind("sender") if other.start.aims_at == job.start.run]:
        for line in source.by_word["send"]:
            answer = source.by_pid[line.pid][line.count:line.count + 1]
            yield Send(line.rest[0], int(line.rest[1]), int(answer[0].rest[0]) if answer and answer[0].word == "sent" else None)


def explains(sends, received, whole):
    """Whether `received` is these sends in order, each once. One of unknown outcome may be missing, and unless
    `whole`, so may all from some point on."""
    reachable = {0}
    for send in sends:
        if len(received) in reachable and not whole:
            return True
        taken = {n + 1 for n in reachable if received[n:n + 1] == [send.signal]}
        reachable = taken if send.status == 0 else taken | reachable
    return len(received) in reachable


def aimed_at(sends, member):
    return [send for send in sends if send.target in (member.pid, -int(member.rest[0]), "job")]


@check
def signals_arrive_once_in_order(record):
    """Each member has exactly the signals sent to it, its group or its job, in each sender's order."""
    for job in record.of_kind("crowd", "family"):
        survivors = job.survivors()
        for names, sends in ((CLIENT_SIGNALS, list(client_sends(job))), (PROCESS_SIGNALS, list(process_sends(record, job)))):
            for member in job.by_word["born"]:
                # A process's kill that fails retryably has delivered nothing.
                aimed = [send for send in aimed_at(sends, member) if send.signal in names and send.status != RETRYABLE]
                received = [line.rest[0] for line in job.by_pid[member.pid] if line.word == "got" and line.rest[0] in names]
                yield unless(explains(aimed, received, member.pid in survivors),
                             f"{job}: {member.pid} got {received}, but was sent {[tuple(send) for send in aimed]}")


def could_be_lost(record, job, pid, by):
    return any(record.could_die(job.start.t, by, node) for node in job.places(pid))


@check
def ctrl_c_arrives_once(record):
    """Each member has one SIGINT, unless its node failed."""
    for job in record.of_kind("crowd"):
        reasons = {child: reason for _, child, _, _, reason in job.reaped()}
        for member in job.by_word["born"] if job.end else []:
            count = sum(line.word == "got" and line.rest == ["INT"] for line in job.by_pid[member.pid])
            lost = reasons.get(member.pid, NODE_FAILURE) == NODE_FAILURE and could_be_lost(record, job, member.pid, job.end.t)
            yield unless(count == 1 or count == 0 and lost, f"{job}: {member.pid} had SIGINT {count} times")


@check
def no_effect_before_its_signal(record):
    """A member that sees a child die of a group's signal has had that signal itself."""
    for job in record.of_kind("storm"):
        yield from (unless(line.rest == ["yes"], f"{job}: {line}") for line in job.by_word["effect"])


@check
def exits_are_reported_once(record):
    """A parent collects each of its children once, and nobody else's."""
    for job in record.jobs.values():
        forked, reaped = collections.defaultdict(list), collections.defaultdict(list)
        for shelf, word in ((forked, "forked"), (reaped, "reaped")):
            for line in job.by_word[word]:
                shelf[line.pid].append(line.rest[0])
        finished = {line.pid for line in job.by_word["childless"]}
        for parent in forked.keys() | reaped.keys():
            born, dead = collections.Counter(forked[parent]), collections.Counter(reaped[parent])
            yield unless(born == dead if parent in finished else not dead - born,
                         f"{job}: {parent} missed {list(born - dead)} and wrongly collected {list(dead - born)}")


@check
def statuses_are_true(record):
    """A child ends with the status that it gave, or by a node failure that a fault explains."""
    for job in record.jobs.values():
        given = {line.pid: int(line.rest[0]) for line in job.by_word["bye"]}
        for line, child, status, _, reason in job.reaped():
            if reason == NODE_FAILURE:
                yield unless(status == LOST and could_be_lost(record, job, child, line.t), f"{job}: with no cause, {line}")
            elif job.start.kind != "canaries" or not job.press or line.t < job.press.t:
                yield unless(reason == "exited" and given.get(child) == status, f"{job}: {line} after {given.get(child)}")


@check
def orphans_go_to_init(record):
    """A process's parent is the one that forked it, or PID 1 if that has died."""
    for job in record.of_kind("crowd", "hoppers", "family"):
        parents = {int(line.rest[0]): line.pid for line in job.by_word["forked"]}
        finished = {line.pid for line in job.by_word["childless"]}
        seen = [(row.pid, row.ppid) for _, rows in listings(job) for row in rows]
        for pid, parent in seen + [(line.pid, int(line.rest[0])) for line in job.by_word["adopted"]]:
            if pid in parents:
                yield unless(parent == parents[pid] or parent == 1 and parents[pid] not in finished,
                             f"{job}: {pid}, a child of {parents[pid]}, is said to be a child of {parent}")


@check
def the_dead_are_silent(record):
    """Nothing from a process reaches the terminal after its parent's report of its death."""
    for job in record.jobs.values():
        for line, child, _, _, _ in job.reaped():
            later = [said for said in job.by_pid.get(child, []) if said.index > line.index]
            yield unless(not later, f"{job}: {later[:1]} came after {line}")


@check
def the_collected_are_gone(record):
    """After wait has returned a child, kill does not find it and ps does not list it."""
    for job in record.jobs.values():
        lists = listings(job)
        for line, child, _, probe, _ in job.reaped():
            listed = any(call.start > line.t and child in (row.pid for row in rows) for call, rows in lists)
            yield unless(probe != "0" and not listed, f"{job}: {child} is still there after {line}")


@check
def the_living_are_found(record):
    """No kill, move or listing denies a process that lived on, and no listing has one twice."""
    for job in record.jobs.values():
        for call in job.asked("ps"):
            if isinstance(call.result, dict):
                yield unless(call.result["size"] == call.result["distinct"], f"{job}: {call} repeats a process")
        members = [member for member in job.by_word["born"] if job.press and member.pid in job.survivors()]
        for call, rows in listings(job):
            pids = collections.Counter(row.pid for row in rows)
            missing = [m.pid for m in members if m.t < call.start and call.t < job.press.t and m.pid not in pids]
            yield unless(not missing and len(pids) == len(rows), f"{job}: ps at {call.t} lacks {missing} or repeats one")
        if members:
            denials = [send for send in (*client_sends(job), *process_sends(record, job))
                       if send.status not in (0, RETRYABLE, None)]
            denials += [Send(call.signal, call.target, 1) for call in job.asked("kill") if call.status == 1]
            denials += [Send("a move", move.pid, 1) for move in job.moves if move.answer == "gone" and move.t < job.press.t]
            for member in members:
                yield unless(not aimed_at(denials, member), f"{job}: {member.pid} lived, but {aimed_at(denials, member)}")


def failure_has_a_cause(record, call, is_repeat):
    """One that comes at once needs a fault of the node that was asked. The repeat of a kill may be beyond judging."""
    if call.op in ("ps", "kill") and call.t - call.start < AT_ONCE and not is_repeat or "is not running" in call.stderr:
        return record.could_be_away(call.node, call.start, call.t)
    return record.disturbed(call.start, call.t)


@check
def only_faults_fail_calls(record):
    """A call fails retryably only for a fault that could have touched it, and every status is one that the documents name."""
    for job in record.jobs.values():
        for call in job.calls:
            gave_up = (call.op, call.status) == ("migrate", UNKNOWN) and call.t - call.start >= PERSISTENCE
            if call.status == RETRYABLE or gave_up:
                is_repeat = hasattr(call, "request") and any(
                    getattr(other, "request", None) == call.request and other.start < call.start for other in job.calls)
                yield unless(failure_has_a_cause(record, call, is_repeat), f"{job}: with no fault, {call}")
            elif call.op != "wait":
                yield unless(call.status in ((0,) if call.op == "ps" else (0, 1, None)), f"{job}: {call}")
        for move in job.moves:
            failed = move.answer == "retry" or move.answer == "unknown" and move.t - move.start >= PERSISTENCE
            yield unless(move.answer in ("ok", "gone", "refused") or failed and record.disturbed(move.start, move.t),
                         f"{job}: with no cause, {move}")
        for line in job.by_word["sent"] + job.by_word["hop"]:
            yield unless(line.rest[0] == "0" or line.rest[0] in ("1", "75") and record.disturbed(job.start.t, line.t),
                         f"{job}: {line}")


@check
def pipes_lose_nothing(record):
    """Every line comes through whole, and a pipeline that succeeds has passed them all. `one_copy` checks the order."""
    for job in record.of_kind("pipeline"):
        whole = len(job.texts) == len(job.lines) and all(line.rest == ["0" * 200] for line in job.by_word["data"])
        complete = len(job.by_word["data"]) == 3 * job.start.lines
        yield unless(whole and (complete or not job.end or job.end.status != 0), f"{job}: {len(job.by_word['data'])} lines")
