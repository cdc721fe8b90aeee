"""Machines that are tagged and forgotten while the farm runs."""
from . import judge


def steps_of(story, step):
    return [call for call in story.calls.values() if call.facts.get("step") == step]


@judge(195)
def needs_follow_tags(story, findings):
    """A tag goes with a machine that is forgotten, and a transient one may be so by itself."""
    for call in steps_of(story, "tagged") + steps_of(story, "untagged"):
        node, ran_on = call.facts["node"], [text for _, text in call.out]
        evidence = f"{call} gave {call.status} and {ran_on}, for node {node}. {call.complaints}. " + story.describe_faults(call.start, call.end)
        is_refused = call.status == 1 and "no node has" in call.complaints
        if call.facts["step"] == "untagged":
            findings.expect(195, not ran_on and (is_refused or story.faults_in(call.start, call.end)), evidence)
            continue
        faults = story.faults_in(call.start - 30, call.end)
        may_be_gone = any(fault.kind in ("forgotten", "transient") and node in fault.of("out") for fault in faults)
        findings.expect(195, set(ran_on) <= {str(node)} and (ran_on or call.status != 0) and (may_be_gone or not is_refused), evidence)


@judge(196)
def only_the_dead_are_forgotten(story, findings):
    for call in steps_of(story, "forget the living"):
        if call.facts["node"] not in story.doomed(call.start - 2, call.end):
            findings.expect(196, call.status in (1, 75), f"{call} gave {call.status} for a living node")
    for call in steps_of(story, "forgotten"):
        listed = [row[0] for row in call.rows or ()]
        findings.expect(196, call.facts["node"] not in listed, f"{call} lists node {call.facts['node']}, which had been forgotten")
