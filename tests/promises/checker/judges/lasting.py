"""Work that lasts: receipts, resumed jobs, further tries, evictions and closed nodes."""
from ..farm import CUT_PORT, KEPT_PORT
from . import judge
from .failures import final_rows
from .streams import have_failures_overlapped


def ending_of(story, job):
    return f". It said: {job.complaints or 'nothing'}. " + story.describe_faults(job.start, job.gone)


@judge(174)
def pictures_are_of_their_scenes(story, findings):
    """Whether its need ran or was skipped."""
    for job in story.of_script("receipts"):
        for attempt, _, frame, status, scene, *picture in (words for words in job.data if words[1] == "got" and len(words) >= 5):
            if status == "0":
                findings.expect(174, picture == [scene, "whole"], lambda: f"{job}: in attempt {attempt}, frame {frame} gave 0, and the picture of "
                                f"'{scene}' was '{' '.join(picture)}'" + ending_of(story, job))


@judge(174)
def only_what_changed_is_rendered_again(story, findings):
    """Any doubt means running it, so more may be rendered beside a fault."""
    for job in story.of_script("receipts"):
        for note in job.noted("resumed"):
            findings.expect(174, note["status"] in (0, 75) or story.doomed_in(job), f"{job}: vp resume gave {note['status']}: {note['said']}")
            later = job.data[note["lines"]:]
            if note["status"] == 0 and later[-1:] and later[-1][1] == "ends":
                rendered, spoilt = sorted(int(words[2]) for words in later if words[1] == "renders"), sorted(note["spoilt"])
                evidence = f"{job}: the frames {spoilt} had been spoilt, and it rendered {rendered}" + ending_of(story, job)
                findings.expect(174, rendered == spoilt or story.faults_in(job.start, job.gone), evidence)


@judge(179)
def attempts_never_overlap(story, findings):
    for job in story.of_script("receipts"):
        attempt, begun_in = None, {}
        for who, word, *_ in job.data:
            if word == "begins":
                attempt = who
            elif word == "renders":
                begun_in[who] = attempt
            elif word == "rendered" and who in begun_in:
                findings.expect(179, begun_in[who] == attempt,
                                f"{job}: a frame of attempt {begun_in[who]} ended in attempt {attempt}" + ending_of(story, job))


@judge(179, between_machines=True)
def running_frames_outlive_their_script(story, findings):
    rows = final_rows(story)
    for job in story.of_script("receipts") if story.settings["rig"] == "machines" else ():
        if "output to a file was lost" in rows.get(job.id, {}).get("notices", "") and have_failures_overlapped(story, job.start, job.gone):
            findings.excuse(179, "failures overlapped, and the job says that its frames lost their output (a stated limit)")
            continue
        struck = {f"render{story.machine_of[node]}" for fault in story.faults_in(job.start, job.gone) for node in fault.of("drained")}
        struck |= {f"render{story.machine_of[node]}" for node in story.doomed_in(job)}
        for who, _, frame, host in (words for words in job.data if words[1] == "renders" and len(words) == 4):
            if host not in struck and job.data[-1][1] == "ends":
                findings.expect(179, [who, "rendered", frame] in job.data,
                                lambda: f"{job}: frame {frame} was cut short on {host}, which no fault struck" + ending_of(story, job))


@judge(185)
def stopped_jobs_are_not_run_again(story, findings):
    for job in story.of_script("dormant"):
        for note in job.noted("still stopped"):
            findings.expect(185, (note["attempts"], len(job.data)) == (1, 2),
                            f"{job}: {note['attempts']} attempts began before SIGCONT, and {len(job.data)} in all" + ending_of(story, job))


@judge(174, 184)
def needs_are_skipped_only_if_all_is_the_same(story, findings):
    for job in story.of_script("whims"):
        for name, word, value in job.data:
            if word in ("runs", "gave"):
                findings.expect(184, value == "0", f"{job}: '{name} {word} {value}'" + ending_of(story, job))
        if job.data and job.data[-1][1:] == ["ends", "new"]:
            resumed = [words[1:] for words in job.data].index(["begins", "new"])
            ran = {name for name, word, _ in job.data[resumed:] if word == "runs"}
            is_spared = "steady" not in ran or story.faults_in(job.start, job.gone)
            findings.expect(184, "captured" in ran, f"{job}: once resumed, it printed {job.data[resumed:]}" + ending_of(story, job))
            findings.expect(174, ran >= {"argument", "variable", "directory"} and is_spared and ["signalled", "ended", "124"] in job.data[resumed:],
                            f"{job}: once resumed, it printed {job.data[resumed:]}" + ending_of(story, job))


@judge(173)
def helpers_keep_only_their_counts(story, findings):
    """A helper stays until its successor has had all the node's cores and memory. If it kept those, the job would be stuck."""
    for job in story.of_script("stayers"):
        marks = (job.file("marks") or "").split()
        if job["root"].said("left") and "perched" in marks:
            findings.expect(173, "successor" in marks[:len(marks) - marks[::-1].index("perched")] or not job.noted("stuck"),
                            lambda: f"{job}: no need got the node of a helper" + ending_of(story, job))
        for helper, later in ("perched", "rival"), ("failed", "retry"):
            if helper in marks and later in marks:
                findings.expect(173, helper not in marks[marks.index(later):],
                                lambda: f"{job}: the {later} began while the helper '{helper}' still ran" + ending_of(story, job))


@judge(186)
def only_the_same_scene_is_resumed(story, findings):
    """Any doubt means beginning afresh, so that is right beside a fault."""
    for job in story.of_script("checkpoints"):
        is_calm, seen = not story.faults_in(job.start, job.end), set()
        for name, _, attempt, resume, *read in (words for words in job.data if words[1] == "attempt"):
            scene = " ".join(read) or "empty"
            evidence = f"{job}: attempt {attempt} of '{name}' had VP_RESUME={resume}, and the {scene} scene" + ending_of(story, job)
            if not read:  # As on Linux, if an earlier attempt was killed while it saved the scene.
                findings.expect(186, name.endswith("saved") and (name in seen or attempt != "1"), evidence)
            if scene != "old" or attempt == "1" and name not in seen:
                findings.expect(186, resume == "0", evidence)
            elif name == "overruns" and is_calm:
                findings.expect(186, resume == "1", evidence)
            seen.add(name)


@judge(175)
def retries_get_more_memory_elsewhere(story, findings):
    for job in story.of_script("growth"):
        for report in job.reports:
            findings.expect(175, report.status == 0 or any(fault.kind == "deadline" for fault in story.faults_in(job.start, job.end)),
                            f"{job}: its frame was {report.reason}, with {report.status}" + ending_of(story, job))
        for call in (call for call in job.about if call.words[0] == "frames" and call.status == 0 and job.status == 0):
            rows = sorted(call.rows, key=lambda row: row["attempt"])
            for last, row in zip(rows, rows[1:]):
                outgrew = last["reason"] == "killed for memory"
                if outgrew or not story.doomed_in(job):
                    is_elsewhere = row["machine"] != last["machine"] or story.settings["rig"] == "local" or story.faults_in(job.start, job.end)
                    findings.expect(175, outgrew and row["memory"] == 2 * last["memory"] and is_elsewhere,
                                    f"{job}: after {last} came {row}" + ending_of(story, job))


@judge(177, between_machines=True)
def only_listed_connections_are_cut(story, findings):
    for job in story.of_script("licensed"):
        for note in job.noted("draining") if len(story.doomed_in(job)) == 1 else ():
            cut, kept = ([words[2:] for words in job.data if words[0] == str(port)] for port in (CUT_PORT, KEPT_PORT))
            early = sum(moment < note["t"] and " connected " in line for moment, line in job.out)
            has_moved = [count for count, _ in cut] == ["1", "2"] and cut[0][1] != cut[1][1]
            findings.expect(177, early == 2 and has_moved and len(kept) == 1 and [report.status for report in job.reports] == [0, 0],
                            f"{job}: the listed port had the connections {cut}, and the other {kept}" + ending_of(story, job))


@judge(175, 176)
def needs_are_tried_as_asked(story, findings):
    for job in story.of_script("tries"):
        for frame in job.processes.values():
            if frame.said("tried"):
                due, status = frame.said("tried").rest
                if status == "137" and job.facts.get("is_shuffled") and story.doomed_in(job):
                    continue  # The mover may have taken `need` itself away from its script.
                if frame.name == "spent" and frame.said("picture") and frame.said("picture").rest == ["whole"]:
                    continue  # It had finished before the deadline.
                findings.expect(176 if frame.name in ("evicted", "requeued", "spent") else 175, status == due,
                                lambda: f"{job}: the need '{frame.name}' gave {status}, and not {due}" + ending_of(story, job))
                if frame.said("picture") and status == "0":
                    findings.expect(176, frame.said("picture").rest == ["whole"],
                                    lambda: f"{job}: the need '{frame.name}' gave 0 without its picture" + ending_of(story, job))


@judge(177)
def deadlines_are_met_and_reasons_kept(story, findings):
    for call in story.of_kind("deadline"):
        if all(fault.kind == "deadline" for fault in story.faults_in(call.start, call.end) if fault.end > call.start):
            findings.expect(177, call.status == 0 and call.end - call.start < 3 + 2, f"{call} gave {call.status}: {call.complaints}")
    for call in story.commands("nodes"):
        for node, state, *_, why in call.rows or ():
            if node == call.facts.get("closed") and state in ("up", "draining"):
                findings.expect(177, (state, why) == ("draining", "bad fan"), f"{call}: after its restart, node {node} was {state}, for '{why}'")


@judge(178)
def transient_nodes_keep_only_needs(story, findings):
    for call in story.calls.values():
        if node := call.facts.get("transient"):
            if call.kind == "job":
                alone = story.doomed_in(call) == {node}
                findings.expect(178, not alone or call.status in (0, 75), f"{call}, which was sent through node {node}" + ending_of(story, call))
            elif call.words[0] == "run" and call.out:
                findings.expect(178, str(node) not in [text for _, text in call.out], f"{call}: something that was no need ran on node {node}")
            elif call.words[0] == "ps" and call.rows:
                waiting = [row for row in call.rows if row.node == node and row.state == "queued"]
                findings.expect(178, not waiting, f"{call}: these waited on node {node}: {waiting[:3]}")
            elif call.rows:
                findings.expect(178, not any(row[0] == node and row[2] == "coordinator" for row in call.rows), f"{call}: node {node} had a seat")


@judge(180, between_machines=True)
def sick_machines_cost_few_frames(story, findings):
    """At most the machine's cores plus three. A restart or a drain opens it again."""
    for job in story.of_script("sick"):
        opened = {node for fault in story.faults_in(job.start, job.end) for node in fault.of("doomed") + fault.of("drained")}
        if job["root"].said("exit") and opened.isdisjoint(job.facts["bad"]):
            failed, most = sum(report.status == 1 for report in job.reports), len(job.facts["bad"]) * story.settings["cores"] + 3
            findings.expect(180, failed <= most,
                            f"{job}: the nodes {job.facts['bad']} failed {failed} frames, and {most} are allowed" + ending_of(story, job))


def attempts_finished(job):
    """For each attempt of losses.sh that began, the frames that reached their end."""
    marks = [line.split() for line in (job.file("finished") or "").splitlines()]
    return {words[0]: sorted(frame for attempt, frame in marks if attempt == words[0]) for words in job.data if words[1] == "begins"}


@judge(187)
def a_lost_need_never_gives_0(story, findings):
    for job in story.of_script("losses"):
        if not job.told_its_end or not (finished := attempts_finished(job)):
            continue
        last, evidence = list(finished)[-1], f"{job}: its attempts finished the frames {finished}" + ending_of(story, job)
        has_lost = finished[last] != list("1234")
        if "--allow-loss" in job.words:  # Only another loss, such as that of its output or its script, may then fail it.
            findings.expect(187, len(finished) == 1 and "a need was lost" not in job.complaints, evidence)
        elif job.status == 0:
            findings.expect(187, not has_lost, evidence)
        elif "--retry" in job.words and job.status == 1 and "a need was lost" in job.complaints:
            findings.expect(187, last == "4", evidence)
        else:
            findings.saw(187, has_lost)
        if not story.faults_in(job.start, job.end):
            findings.expect(187, job.status == 0 and len(finished) == 1, evidence)
    for job in story.of_script("needs", "tally", "sick", "hogs", "steered"):  # Each child of these scripts is a need.
        lost = [report.pid for report in job.reports if report.line.who == "root" and report.reason == "killed by node failure"]
        if lost and job.told_its_end:
            findings.expect(187, job.status != 0, f"{job}: node failure killed its needs {lost}" + ending_of(story, job))


@judge(188)
def pictures_stay_whole(story, findings):
    """All of a picture's rows are of one run."""
    for job in story.of_script("pictures"):
        if any(call.rows and call.rows[0].get("status") == 0 and not call.facts.get("killed") for call in job.about if call.words[0] == "wait"):
            for note in job.noted("pictures"):
                for name in (f"picture{k}" for k in range(1, 5)):
                    text = note["texts"].get(name, "")
                    findings.expect(188, text == "".join(f"{text.partition(' ')[0]} {row}\n" for row in range(1, 7)),
                                    lambda: f"{job} gave 0, and {note['when']} {name} was {text!r}" + ending_of(story, job))


@judge(189)
def checkpoints_hold_their_own_work(story, findings):
    """A step that an attempt has said it kept is owed to the next, unless its machine's cache was lost with it."""
    for job in story.of_script("progress"):
        for name in ("steady", "saved", "failing"):
            lines, kept = [words[1:] for words in job.data if words[0] == name], 0
            evidence = f"{job}: '{name}' printed {lines}" + ending_of(story, job)
            for word, attempt, *rest in lines:
                kept += word == "kept"
                if word != "found" or len(rest) != 4:
                    continue
                resume, files, scene, steps = rest
                findings.expect(189, resume == str(int(files != "0")) and set(steps.split(",")) <= {scene, "-", ""}, evidence)
                if not story.faults_in(job.start, job.end):
                    if name == "failing":
                        findings.expect(189, files == "01"[(int(attempt) - 1) % 2], evidence)
                    elif name == "steady":
                        findings.expect(189, steps.count(",") >= kept, evidence)
