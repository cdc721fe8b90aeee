"""A shot of `need --each`, as its wrangler sees it. Its frames and its client mark their steps in one file, in the order of real time."""
import itertools
import re

from . import judge
from .lasting import ending_of

STATES = ("queued", "running", "held", "done", "skipped", "failed")


def marks_of(job):
    return [tuple(line.split()) for line in (job.file("marks") or "").splitlines()]


def needs_of(job):
    """Each by its first frame."""
    return [str(first) for first in range(1, 7, job.facts["chunk"])]


def frames_due(job):
    skipped = job.facts["skipped"]
    return [frame for frame in range(1, 7) if not skipped <= frame < skipped + job.facts["chunk"]]


@judge(190)
def each_frame_is_made_by_one_run(story, findings):
    for job in story.of_script("each"):
        for need in needs_of(job):
            steps = [(run, step) for first, run, step in marks_of(job) if first == need]
            strays = [mark for last, mark in zip(steps, steps[1:]) if mark[0] != last[0] and mark[1] != f"{need}.1"]
            findings.expect(190, not strays, lambda: f"{job}: two runs of frame {need} overlapped: {steps}" + ending_of(story, job))
        for note in job.noted("pictures"):
            for frame in frames_due(job):
                text = note["texts"].get(f"picture{frame}", "")
                findings.expect(190, text == "".join(f"{text.partition(' ')[0]} {row} scene{frame}\n" for row in (1, 2, 3)),
                                lambda: f"{job} gave 0, and {note['when']} picture {frame} was {text!r}" + ending_of(story, job))


@judge(191)
def status_tells_the_truth(story, findings):
    """A frame that it counts as finished has reached its end, or is the one that is skipped."""
    for job in story.of_script("each"):
        marks, needs = marks_of(job), needs_of(job)
        for call in (call for call in job.about if call.words[0] == "status" and call.status in (0, 1) and not story.lost_power(call)):
            evidence = f"{job}: {call} gave {call.status} and {call.rows}. {call.complaints}" + ending_of(story, job)
            if call.status == 1:
                findings.expect(191, story.doomed(job.start, call.end), evidence)
                continue
            row, = call.rows
            before = marks[:marks.index(("answered", str(call.number), "-"))]
            whole = {first for first, _, step in before if step == "whole"}
            findings.expect(191, row["job"] == job.id and row["frames"] == sum(row[state] for state in STATES) <= len(needs)
                            and len(row["unfinished"]) == row["frames"] - row["done"] - row["skipped"]
                            and row["done"] <= len(whole) and row["skipped"] <= 1, evidence)
            if row["status"] == 0:
                findings.expect(191, (row["done"], row["skipped"], row["frames"]) == (len(needs) - 1, 1, len(needs)), evidence)


@judge(192)
def skips_and_redos_last(story, findings):
    """Any doubt about a receipt means rendering, so more may be rendered again beside a fault."""
    for job in story.of_script("each"):
        marks, skipped = marks_of(job), str(job.facts["skipped"])
        if ("skipped", skipped, "-") in marks:
            later = [mark for mark in marks[marks.index(("skipped", skipped, "-")):] if mark[0] == skipped]
            findings.expect(192, not later, f"{job}: frame {skipped} ran after it was skipped: {later}" + ending_of(story, job))
        if ("resumed", "-", "-") in marks:
            again = {first for first, _, step in marks[marks.index(("resuming", "-", "-")):] if step == "whole"}
            redone = {str(job.facts["redone"])}
            findings.expect(192, again == redone or again > redone and story.faults_in(job.start, job.gone),
                            f"{job}: to redo {redone} rendered {again}" + ending_of(story, job))


@judge(193)
def followers_find_every_picture(story, findings):
    for comp in story.of_script("comp"):
        job = story.calls[comp.facts["follows"]]
        for frame, _, rows in comp.data:
            if int(frame) in frames_due(job):
                findings.expect(193, rows == "3", f"{comp} followed {job}, and found {rows} rows of picture {frame}" + ending_of(story, job))


@judge(194)
def kept_frames_are_made_by_one_run(story, findings):
    """A run goes on, or gives way for good. Its log may repeat a line."""
    for job in story.of_script("kept"):
        for logs, frame in itertools.product(job.noted("logs"), (1, 2)):
            lines = logs["texts"].get(f"log{frame}", "").splitlines()
            runs = [run for run, _ in itertools.groupby(line[:8] for line in lines if re.fullmatch(r"[0-9a-f]{8} \d+", line))] or ["none"]
            findings.expect(194, len(runs) == len(set(runs)), f"{job}: the runs of frame {frame} took turns: {runs}" + ending_of(story, job))
            for note in job.noted("pictures"):
                text = note["texts"].get(f"picture{frame}", "")
                findings.expect(194, text == "".join(f"{runs[-1]} {row}\n" for row in range(1, 41)),
                                f"{job} gave 0 after the runs {runs}, and {note['when']} picture {frame} was {text!r}" + ending_of(story, job))
        for call in job.about:
            if call.words[0] == "status" and call.rows and call.rows[0]["status"] is not None and not job.noted("stuck"):
                findings.expect(194, call.rows[0]["status"] == 0, f"{job} had retries left, and {call} gave {call.rows}" + ending_of(story, job))
