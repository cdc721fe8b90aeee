"""Priorities, limits, accounts, devices, parking and the history, by the marks that frames left in one file (jobs/steps)."""
import collections
import dataclasses
import math

from . import judge
from .cluster import peak
from .lasting import ending_of


@dataclasses.dataclass
class Attempt:
    """`first` and `last` are the places of its marks in the file."""
    frame: str
    pid: int
    number: int
    first: int
    last: int = 0
    steps: list = dataclasses.field(default_factory=list)
    devices: set = dataclasses.field(default_factory=set)

    @property
    def span(self):
        return self.first, self.last + 0.5, 1, f"{self.frame}.{self.number}"


def marks_of(story):
    return [line for event in story.events["marks"] for line in event["lines"]]


def attempts_of(story):
    """For each steered job, in the order in which they began."""
    attempts = {}
    for place, words in enumerate(map(str.split, marks_of(story))):
        if words[1] != "lifted":
            frame, pid, number, step, *device = words
            attempt = attempts.setdefault((frame, pid), Attempt(frame, int(pid), int(number), place))
            attempt.last = place
            attempt.steps.append(int(step))
            attempt.devices.add(tuple(device))
    return {job: [one for one in attempts.values() if one.frame.startswith(job.facts["prefix"])] for job in story.of_script("steered")}


def confirmed(job, command):
    return [call for call in job.about if call.words[0] == command and call.status == 0]


def statuses_of(job):
    """What the script's `wait` gave for each frame."""
    frames = {int(line.rest[1]): line.rest[0] for line in job["root"].all("frame")}
    return {frames[report.pid]: report.status for report in job.reports}


@judge(181)
def limits_hold(story, findings):
    marks = marks_of(story)
    for job, attempts in attempts_of(story).items():
        if attempts and [call.words[-1] for call in confirmed(job, "limit")] == ["0", "2"]:
            findings.expect(181, attempts[0].first > marks.index(f"{job.facts['prefix']} lifted"),
                            lambda: f"{job}: {attempts[0].frame} began under a limit of 0 cores" + ending_of(story, job))
            most, _, holders = peak(attempt.span for attempt in attempts)
            findings.expect(181, most <= 2, lambda: f"{job}: {holders} ran together under a limit of 2 cores" + ending_of(story, job))


@judge(181)
def settings_last(story, findings):
    jobs = {job.id: job for job in story.of_script("steered")}
    for call in story.commands("jobs"):
        for row in (row for row in call.rows or () if row["job"] in jobs):
            for command, field in ("priority", "priority"), ("limit", "cores_limit"):
                for last in [change for change in jobs[row["job"]].about if change.words[0] == command][-1:]:
                    if last.status == 0 and last.end < call.start:
                        findings.expect(181, row.get(field) == int(last.words[-1]), f"{call} has {row}, after {last}")
    changes = story.of_kind("set share")
    for call in (call for call in story.commands("share") if call.rows is not None):
        weight = next((row["weight"] for row in call.rows if row["name"] == "register"), None)
        done = [one for one in changes if one.status == 0 and one.end < call.start]
        in_doubt = [one for one in changes if one.start < call.end and one not in done]
        findings.expect(181, weight in [int(one.words[2]) for one in done[-1:] + in_doubt] + [None] * (not done),
                        lambda: f"{call} gave the weight {weight}, after {done[-1] if done else 'no change'}")


@judge(181)
def higher_work_goes_first(story, findings):
    """Of two that are granted room together, either may begin first. A job whose node is silent is rightly passed over."""
    attempts = attempts_of(story)
    for job, rush in attempts.items():
        for note in job.noted("outranks") if len(rush) > 2 else ():
            early = [low.frame for low in attempts[story.calls[note["rival"]]] if rush[1].first < low.first < rush[-2].first]
            if early and story.faults_in(job.start, job.end):
                findings.excuse(181, "lower work went first beside a fault")
            else:
                findings.expect(181, not early, f"{job}: {early} began while its frames waited")


@judge(176)
def evicted_frames_keep_their_places(story, findings):
    """So the third frame gets neither of the two ranks before one of the others has finished."""
    for job, attempts in attempts_of(story).items():
        third = next((one for one in attempts if one.frame.endswith("3")), None)
        if "--evict" in job.words and third and not story.doomed_in(job):
            findings.expect(176, any(len(one.steps) == 20 and one.last < third.first for one in attempts),
                            lambda: f"{job}: its attempts were {[(one.span, len(one.steps)) for one in attempts]}" + ending_of(story, job))


def contests(story):
    """Yields each pair of weighed jobs, and the attempts that each began from when both had begun until either had none waiting."""
    attempts = attempts_of(story)
    for heavy in attempts:
        for light in (story.calls[note["rival"]] for note in heavy.noted("outweighs")):
            if heavy.status == light.status == 0 and attempts[heavy] and attempts[light]:
                start, end = max(attempts[job][0].first for job in (heavy, light)), min(attempts[job][-1].first for job in (heavy, light))
                yield heavy, light, [[one for one in attempts[job] if start < one.first <= end] for job in (heavy, light)]


@judge(181)
def accounts_share_by_weight(story, findings):
    """At 3 to 1 the lighter is due a quarter of the frames. It may be off by one round of the four slices, and by two more beside a fault,
    which may bring a new matcher. With equal shares it would be off by about seven."""
    for heavy, light, (many, few) in contests(story):
        faults = story.faults_in(heavy.start, heavy.end)
        struck = {node for fault in faults for node in fault.of("out") + fault.of("strained") + fault.of("drained")}
        is_fair = abs(len(few) - (len(many) + len(few)) / 4) <= 4 + 2 * bool(struck)
        if not is_fair and struck & {heavy.facts["via"], light.facts["via"]}:
            findings.excuse(181, "shares were off while a fault struck the node of a waiting job")
        else:
            findings.expect(181, is_fair, f"{heavy} began {len(many)} frames, while {light} began {len(few)}" + ending_of(story, heavy))


def is_sum_of(total, rows):
    held, used = sum(row["cores"] * (row["seconds"] or 0) for row in rows), sum(row["cpu_seconds"] or 0 for row in rows)
    return (total["attempts"], total["failed"]) == (len(rows), sum(row["state"] == "failed" for row in rows)) \
        and all(math.isclose(total[field] * 3600, seconds, abs_tol=0.01 * (1 + len(rows)))
                for field, seconds in (("core_hours_held", held), ("core_hours_used", used)))


@judge(182)
def usage_adds_up(story, findings):
    """A job's usage is the sum of its attempts, and no less than their marks took. An account's is the sum of its jobs'."""
    attempts = attempts_of(story)
    listed = {job: call for job in attempts for call in confirmed(job, "frames")}
    for call in (call for call in story.commands("usage") if call.rows is not None):
        totals = {row[call.words[-1]]: row for row in call.rows}
        if call.words[-1] == "job":
            groups = {job.id: [job] for job in listed if attempts[job]}
        else:
            groups = {name: [job for job in attempts if name in job.words and job.start < call.end] for name in ("heavy", "light")}
        for name, jobs in groups.items():
            if jobs and all(job in listed and listed[job].end < call.start for job in jobs):
                rows = [row for job in jobs for row in listed[job].rows]
                done = {row["pid"] for row in rows if row["state"] == "done"}
                least = sum(0.2 * len(one.steps) for job in jobs if "park" not in job.words for one in attempts[job] if one.pid in done)
                total = totals.get(name)
                findings.expect(182, total and is_sum_of(total, rows) and total["core_hours_held"] * 3600 >= least,
                                lambda: f"{call} has {total} for {name}, whose marks took {least:.1f} s, and whose attempts were {rows}"[:900])


@judge(181)
def requeued_frames_run_again(story, findings):
    for job, attempts in attempts_of(story).items():
        for call in confirmed(job, "requeue"):
            for ended in (one for one in attempts if one.pid == int(call.words[1]) and statuses_of(job).get(one.frame) == 0):
                findings.expect(181, any(one.frame == ended.frame and one.first > ended.last for one in attempts),
                                lambda: f"{job}: {call} gave 0, and {ended.frame} was not run again" + ending_of(story, job))


@judge(176)
def parked_frames_miss_no_step(story, findings):
    for job, attempts in attempts_of(story).items():
        whole = int(job.words[job.words.index(job.facts["prefix"]) + 2])
        for attempt in attempts:
            findings.expect(176, attempt.steps == list(range(1, len(attempt.steps) + 1)),
                            lambda: f"{job}: {attempt.frame} made the steps {attempt.steps}" + ending_of(story, job))
        for frame, status in statuses_of(job).items():
            own = [one for one in attempts if one.frame == frame]
            if status in (137, 143) and any(fault.kind == "deadline" for fault in story.faults_in(job.start, job.gone)):
                continue  # The script's own node may have been emptied.
            if status == 137 and job.facts["variables"].get("RETRIES") == "0" and "node failure" in job.complaints:
                continue
            findings.expect(176, status == 0 and own and len(own[-1].steps) == whole and peak(one.span for one in own)[0] == 1,
                            lambda: f"{job}: {frame} gave {status}, after {[(one.span, len(one.steps)) for one in own]}" + ending_of(story, job))


@judge(182)
def each_attempt_is_in_the_history_once(story, findings):
    for job, attempts in attempts_of(story).items():
        for call in (call for call in job.about if call.words[0] == "frames" and call.rows is not None):
            times, ending = collections.Counter(row["pid"] for row in call.rows), f". {call} said: {call.complaints}" + ending_of(story, job)
            for attempt in attempts:
                if not times[attempt.pid] and call.complaints and story.doomed(job.start, call.end):
                    findings.excuse(182, "an attempt is missing after a node's failure, and vp frames says that some may be")
                else:
                    findings.expect(182, times[attempt.pid] == 1,
                                    f"{job}: {attempt.frame} as {attempt.pid} is there {times[attempt.pid]} times" + ending)
            for frame in (frame for frame, status in statuses_of(job).items() if status == 0):
                rows = [row for row in call.rows if row["name"] == frame]
                last = max((one.number for one in attempts if one.frame == frame), default=0)
                wrong = [row for row in rows if row["exact"] is not False and row["state"] != ("done" if row["attempt"] == last else "failed")]
                findings.expect(182, not wrong, f"{job}: attempt {last} of {frame} succeeded, and the history has {wrong}" + ending)


@judge(171, 182)
def logs_keep_every_attempt(story, findings):
    for job, attempts in attempts_of(story).items():
        for attempt in attempts:
            log = job.file(attempt.frame) or ""
            findings.expect((171, 182), log.splitlines().count(f"attempt {attempt.number}") == 1,
                            lambda: f"{job}: attempt {attempt.number} of {attempt.frame} ran, and its log has {log!r}" + ending_of(story, job))


@judge(171)
def retries_are_announced(story, findings):
    for job, attempts in attempts_of(story).items():
        if job.status == 0 and any(attempt.number > 1 for attempt in attempts):
            findings.expect(171, "tried again" in job.complaints, lambda: f"{job} said nothing of its retries" + ending_of(story, job))


@judge(183)
def no_device_is_held_twice(story, findings):
    spans = collections.defaultdict(list)
    for job, attempts in attempts_of(story).items():
        for attempt in attempts if "gpu=1" in job.words else ():
            (node, device, for_cuda), *others = attempt.devices
            findings.expect(183, device == for_cuda != "-" and not others, f"{job}: {attempt.frame} had the devices {attempt.devices}")
            spans[node, device].append(attempt.span)
    for (node, device), held in spans.items():
        most, _, holders = peak(held)
        findings.expect(183, most == 1, f"{holders} held device {device} of node {node} together")
