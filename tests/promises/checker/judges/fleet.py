"""Machines that are tagged, rented and forgotten while the farm runs."""
from . import judge


def steps_of(story, step):
    return [call for call in story.calls.values() if call.facts.get("step") == step]


@judge(195)
def needs_follow_tags(story, findings):
    """A tag goes with a machine that is forgotten, and a transient one may be so by itself. One that takes no work meets no need."""
    for call in steps_of(story, "tagged") + steps_of(story, "untagged"):
        node, ran_on = call.facts["node"], [text for _, text in call.out]
        evidence = f"{call} gave {call.status} and {ran_on}, for node {node}. {call.complaints}. " + story.describe_faults(call.start, call.end)
        is_refused = call.status == 1 and "no node has" in call.complaints
        if call.facts["step"] == "untagged":
            findings.expect(195, not ran_on and (is_refused or story.faults_in(call.start, call.end)), evidence)
            continue
        faults = story.faults_in(call.start - 30, call.end)
        may_be_gone = any(fault.kind in ("forgotten", "transient", "no work") and node in fault.of("out") for fault in faults)
        findings.expect(195, set(ran_on) <= {str(node)} and (ran_on or call.status != 0) and (may_be_gone or not is_refused), evidence)


@judge(196)
def only_the_dead_are_forgotten(story, findings):
    for call in steps_of(story, "forget the living"):
        if call.facts["node"] not in story.doomed(call.start - 2, call.end):
            findings.expect(196, call.status in (1, 75), f"{call} gave {call.status} for a living node")
    for call in steps_of(story, "forgotten"):
        listed = [row[0] for row in call.rows or ()]
        findings.expect(196, call.facts["node"] not in listed, f"{call} lists node {call.facts['node']}, which had been forgotten")


@judge(197, between_machines=True)
def joiners_get_free_numbers_and_are_forgotten(story, findings):
    """The lowest free number comes first. A joiner that was cut off keeps its own."""
    for note in (note for call in steps_of(story, "joined") for note in call.noted("numbers")):
        findings.expect(197, note["found"] == note["due"], f"the joiners have the numbers {note['found']}, and not {note['due']}")
    for call in steps_of(story, "left"):
        if call.rows and not any(fault.kind == "starvation" for fault in story.faults_in(call.start - 30, call.end)):
            findings.expect(197, call.facts["node"] not in [row[0] for row in call.rows],
                            f"{call} lists node {call.facts['node']}, which left in good order")


@judge(198, between_machines=True)
def owners_undo_only_their_own_drains(story, findings):
    for step, status in ("undo an operator's drain", 1), ("undo an own drain", 0), ("drain another's node", 1):
        for call in steps_of(story, step):
            if call.status in (0, 1) and not any(fault.kind == "starvation" for fault in story.faults_in(call.start - 10, call.end)):
                findings.expect(198, call.status == status, f"{call} was to {step}, and gave {call.status}. {call.complaints}")
