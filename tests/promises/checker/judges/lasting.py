"""Work that lasts: receipts, resumed jobs, further tries, evictions and closed nodes."""
from . import judge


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


@judge(175, 176)
def needs_are_tried_as_asked(story, findings):
    for job in story.of_script("tries"):
        for frame in job.processes.values():
            if frame.said("tried"):
                due, status = frame.said("tried").rest
                if status == "137" and job.facts.get("is_shuffled") and story.doomed_in(job):
                    continue  # The mover may have taken `need` itself away from its script.
                findings.expect(176 if frame.name in ("evicted", "requeued") else 175, status == due,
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
