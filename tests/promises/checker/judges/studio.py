"""An ordinary studio's shots, against a clean render of the same scenes."""
from ..farm import ARTIST, GRADER
from . import judge
from .lasting import ending_of


@judge(193, 199, 203)
def pictures_equal_a_clean_render(story, findings):
    """A scene that was saved while its job ran binds only the next attempt."""
    for job in story.of_script("studio"):
        for note in job.noted("compared"):
            for picture in (picture for picture in job.facts["pictures"] if picture not in note["edited"]):
                found = note["found"].get(picture)
                findings.expect([199, 203] + [193] * picture.startswith("grade"), found == note["clean"][picture],
                                lambda: f"{job} gave 0, and {note['when']} {picture} was {found!r}, and not {note['clean'][picture]!r}"
                                + ending_of(story, job))


@judge(191, 201, 202)
def status_agrees_with_the_pictures(story, findings):
    """At the end of each last attempt. One frame of each shot first gives 0 with no picture, and its list of frames is rewritten after submission."""
    for job in story.of_script("studio", "grade"):
        shot = story.calls[job.facts.get("follows", job.number)]
        due = [picture for picture in shot.facts["pictures"] if picture.startswith("grade") == (job is not shot)]
        for note in job.noted("ended"):
            row = note["row"]
            evidence = f"{job}: at {note['t']:.1f} its status was {row}, and these were drawn: {note['drawn']}" + ending_of(story, job)
            if row["status"] == 0:
                findings.expect([191] + [201] * (job is shot), row["done"] == row["frames"] == len(due) and not row["unfinished"], evidence)
                findings.expect((191, 202), set(due) <= set(note["drawn"]), evidence)
            else:
                unfinished = {name.replace(".", "") for name in row["unfinished"]}
                is_true = row["frames"] < len(due) or set(due) - unfinished <= set(note["drawn"])
                findings.expect(191, is_true and story.doomed(job.start, note["t"]), evidence)


@judge(200)
def operators_steer_but_do_not_own(story, findings):
    for job in story.of_script("studio"):
        for note in job.noted("compared"):
            strange = {picture: user for picture, user in note["owners"].items() if user != (GRADER if picture.startswith("grade") else ARTIST)}
            findings.expect(200, not strange, f"{job}: {note['when']} these pictures had other owners: {strange}")
        steps = {call.facts.get("step"): call for call in job.about}
        if "raised" in steps and steps["lowered"].status == 0:
            findings.expect(200, steps["raised"].status != 0,
                            f"{job}: by {steps['raised']} its user lifted an operator's limit" + ending_of(story, job))
        for call in (call for call in job.about if call.words[0] in ("requeue", "resume", "limit") and "user" not in call.facts):
            findings.expect(200, "not permitted" not in call.complaints, f"{call} was an operator's: {call.complaints}")


@judge(204, between_machines=True)
def expected_tags_are_awaited(story, findings):
    """The shot is submitted before any machine has its tag."""
    for job in story.of_script("studio"):
        for note in job.noted("output") if "burst1" in job.facts["pictures"] else ():
            findings.expect(204, "no node has" not in note["text"], f"{job} printed {note['text']!r}")
