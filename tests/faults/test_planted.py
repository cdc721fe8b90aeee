"""Each check can fail: errors are planted, one at a time, in a history that a real cluster gave.

To record another:  campaign.py run short --seconds 25 --folder F && gzip -9 < F/history.jsonl > recorded.jsonl.gz
"""
import re
import unittest
from pathlib import Path
from xml.etree import ElementTree

import history
import job_checks
import report
import timeline
from checks import CHECKS
from record import Record, may_kill

RECORDED = Path(__file__).with_name("recorded.jsonl.gz")
NOT_RECORDED = ["nothing_leaks", "neighbours_get_their_due", "no_daemon_aborts", "output_files_lose_nothing"]


class Tampering:
    """A fresh copy of the history. Plants look things up in `record`, and change `events`."""

    def __init__(self):
        self.events = history.load(RECORDED)
        self.record = Record(self.events)
        # A crowd that lost nobody, and one of its members that had both senders' signals.
        self.crowd, self.member = next(
            (job, pid) for job in self.record.of_kind("crowd") for pid in sorted(job.survivors())
            if job.end.status == 42 and {"USR1", "USR2", "PROF"} <= {line.rest[0] for line in job.by_pid[pid] if line.rest}
            and any(child == pid for _, child, *_ in job.reaped()))

    def all(self, event, **fields):
        return [each for each in self.events if each["event"] == event and fields.items() <= each.items()]

    def of_kind(self, kind):
        return next(job for job in self.record.of_kind(kind) if job.texts and job.end.status == job_checks.STATUSES[kind])

    def rewrite(self, pattern, replacement, job=None, times=1):
        """Changes the first lines that match. A replacement may be several lines, or none."""
        for output in self.all("output", **({"run": job.start.run} if job else {})):
            text, count = re.subn(f"(?m)^{pattern}$", replacement, "\n".join(output["lines"]), count=times)
            output["lines"], times = [line for line in text.split("\n") if line], times - count
            if not times:
                return
        raise LookupError(pattern)

    def change_member(self, pattern, replacement):
        self.rewrite(rf"({self.member} \d+) {pattern}", replacement, self.crowd)

    def change_report(self, replacement):
        self.rewrite(rf"((\d+ \d+ reaped {self.member}) (\d+) 1 exited)", replacement, self.crowd)

    def last_listing(self):
        """That of the crowd, before Ctrl-C."""
        return [call for call in self.all("call", run=self.crowd.start.run, op="ps") if call["result"]][-1]

    def member_row(self):
        return next(row for row in self.last_listing()["result"] if row[0] == self.member)

    def swap_signals(self):
        self.change_member("got USR1", r"\1 got SWAP")
        self.change_member("got USR2", r"\1 got USR1")
        self.change_member("got SWAP", r"\1 got USR2")

    def reuse_pid(self):
        moment = self.crowd.by_pid[self.member][1].t
        self.events += [{"event": "run", "run": 0, "t": moment, "kind": "other"},
                        {"event": "output", "run": 0, "t": moment, "lines": [f"{self.member} 1 tick"]}]

    def forget_faults(self):
        self.events = [event for event in self.events if event["event"] != "fault"]

    def shorten_to_pause(self):
        for fault, event in zip(self.record.events["fault"], self.all("fault")):
            if may_kill(fault):
                event.update(kind="short pause", t=event["start"] + 1)

    def delay_reports(self):
        for output in self.all("output", run=self.of_kind("canaries").start.run):
            output["t"] += 10 * any("node failure" in line for line in output["lines"])

    def leak(self, what, more):
        before, after = self.all("census")
        after.update(name="after soak", daemons={node: {**daemon, what: daemon[what] + more}
                                                 for node, daemon in before["daemons"].items()})

    def catch_leaver_long_after(self):
        """A worker that exits by itself is said to have died of Ctrl-C a minute later, with faults all the while."""
        job = next(job for job in self.record.of_kind("shot") if job.press and job.end.status == 130
                   and job.press.counts.get("up") == sum(job.start.sizes) and job.press.counts["ready"] > len(job.start.sizes))
        self.all("press", run=job.start.run)[0].update(last_heard=job.press.t - 60)
        self.all("run", run=job.start.run)[0].update(t=job.press.t - 61)
        self.events.append({**self.all("fault")[0], "start": job.press.t - 30, "t": job.press.t})
        parent, index = next((parent, min(indices)) for parent, indices in job_checks.shot_statuses(job)[1].items() if indices)
        self.rewrite(rf"(status {parent} {index}) .*", r"\1 143 killed by signal TERM", job)

    def give_up_at_once(self, event, fields, **answer):
        fault = self.all("fault")[0]
        self.all(event, **fields)[0].update(start=fault["start"], t=fault["start"] + 1, **answer)

    def add_output_file(self, status, text):
        end = self.record.end + 100
        self.events += [{"event": "run", "run": 0, "t": end, "kind": "logged", "lines": 3},
                        {"event": "output file", "run": 0, "t": end, "status": status, "text": text}]

    def crowd_call(self, op):
        return self.all("call", run=self.crowd.start.run, op=op)[-1]


def set_item(row, index, value):
    row[index] = value


PLANTS = {
    "one_copy": {
        "a second copy repeats a line": lambda h: h.change_member("got USR1", r"\g<0>\n\g<0>"),
        "a pipe drops a line": lambda h: h.rewrite(r"\d+ 5 data 0+", ""),
    },
    "moves_tell_the_truth": {
        "a move succeeds, but stays": lambda h: h.rewrite(r"(\d+ \d+ hop 0 (\d+) (?!\2 )\d+) \d+", r"\1 \2"),
        "a move fails, but goes": lambda h: h.rewrite(r"(\d+ \d+ hop) 0 ((\d+) (?!\3 ).*)", r"\1 75 \2"),
        "a client's move fails, but goes": lambda h: [call.update(status=75) for call in h.all("call", op="migrate")],
    },
    "ids_are_unique": {
        "a living PID is given again": Tampering.reuse_pid,
        "a PID changes its origin": lambda h: set_item(h.member_row(), 5, 999),
    },
    "signals_arrive_once_in_order": {
        "a client's signal is lost": lambda h: h.change_member("got USR1", r"\1 tick"),
        "a process's signal is lost": lambda h: h.change_member("got PROF", r"\1 tick"),
        "a signal comes twice": lambda h: h.change_member("got USR2", r"\g<0>\n\g<0>"),
        "two change places": Tampering.swap_signals,
    },
    "ctrl_c_arrives_once": {
        "twice": lambda h: h.change_member("got INT", r"\g<0>\n\g<0>"),
        "never": lambda h: h.change_member("got INT", r"\1 tick"),
    },
    "no_effect_before_its_signal": {"an exit overtakes it": lambda h: h.rewrite(r"(\d+ \d+ effect) yes", r"\1 no")},
    "exits_are_reported_once": {
        "twice": lambda h: h.change_report(r"\1\n\1"),
        "never": lambda h: h.rewrite(r"\d+ \d+ reaped \d+ \d+ 1 exited", "", h.crowd),
    },
    "statuses_are_true": {
        "another status": lambda h: h.change_report(r"\2 101 1 exited"),
        "a node failure with no fault": Tampering.forget_faults,
    },
    "orphans_go_to_init": {"a stranger adopts it": lambda h: set_item(h.member_row(), 1, 2)},
    "the_dead_are_silent": {"it speaks again": lambda h: h.change_report(rf"\1\n{h.member} 999 tick")},
    "the_collected_are_gone": {"kill finds it": lambda h: h.change_report(r"\2 \3 0 exited")},
    "the_living_are_found": {
        "a shorter list": lambda h: h.last_listing()["result"].remove(h.member_row()),
        "listed twice": lambda h: h.last_listing()["result"].append(h.member_row()),
        "no such process": lambda h: h.crowd_call("kill").update(status=1, target=h.member),
        "a move says gone": lambda h: h.all("move", run=h.crowd.start.run)[0].update(pid=h.member, answer="gone"),
    },
    "only_faults_fail_calls": {
        "retryable with no fault": lambda h: (h.forget_faults(), h.crowd_call("kill").update(status=75)),
        "a move gives up at once": lambda h: h.give_up_at_once("call", {"op": "migrate"}, status=69),
        "one of many gives up at once": lambda h: h.give_up_at_once("move", {}, answer="unknown"),
        "vp crashes": lambda h: h.crowd_call("ps").update(status=-11),
    },
    "pipes_lose_nothing": {
        "an early end of file": lambda h: h.rewrite(r"\d+ 300 data 0+", "", h.of_kind("pipeline")),
        "a torn line": lambda h: h.rewrite(r"(\d+ 7 data) 0+", r"\1 00"),
    },
    "jobs_end_with_their_status": {
        "another status": lambda h: h.all("end", run=h.crowd.start.run)[0].update(status=0),
        "no such job": lambda h: h.crowd_call("wait").update(status=1, result=None),
        "a process outlives the prompt": lambda h: h.crowd_call("ps").update(result=[h.member_row()]),
    },
    "only_struck_nodes_are_blamed": {
        "the spared node": lambda h: h.all("end")[0].update(stderr="vp: some were killed by node failure (nodes 1, 999)"),
    },
    "output_files_lose_nothing": {
        "a line is missing": lambda h: h.add_output_file(0, "1\n3\n"),
        "it fails with no fault": lambda h: h.add_output_file(1, "1\n"),
    },
    "shots_collect_every_status": {
        "another status": lambda h: h.rewrite(r"(status \d+ \d+) \d+ exited", r"\1 111 exited"),
        "a worker is caught long after its exit": Tampering.catch_leaver_long_after,
        "two reports": lambda h: h.rewrite(r"collected .*", r"\g<0>\n\g<0>"),
    },
    "crashes_are_reported_in_time": {
        "late": Tampering.delay_reports,
        "never": lambda h: h.rewrite(r".* killed by node failure", "", h.of_kind("canaries"), times=3),
    },
    "no_healthy_node_dies": {
        "a short pause kills": Tampering.shorten_to_pause,
        "a daemon crashes": lambda h: h.events.append({"event": "daemon died", "t": h.record.end, "name": 3}),
    },
    "everything_finishes": {"a job never ends": lambda h: h.events.remove(h.all("end")[0])},
    "nothing_is_left": {
        "a process": lambda h: h.all("census")[-1].update(processes=[{"pid": 7}]),
        "an ID": lambda h: h.all("census")[-1].update(reserved_ids=h.all("census")[-1]["listed_jobs"] + 1),
    },
    "neighbours_get_their_due": {
        "an attack that worked": lambda h: h.events.append(
            {"event": "neighbour", "t": h.record.end, "start": h.record.end, "what": "kill", "saw": 0, "right": [1], "if_nodes_died": [75]}),
    },
    "no_daemon_aborts": {
        "a broken invariant": lambda h: h.events.append(
            {"event": "log", "t": h.record.end, "name": "node-1.log", "last_words": ["waves.cc:1: invariant broken"]}),
        "an agent crashes": lambda h: h.events.append(
            {"event": "log", "t": h.record.end, "name": "node-1.log", "last_words": [], "lost_agents": [[7, "it crashed"]]}),
    },
    "nothing_leaks": {
        "memory": lambda h: h.leak("kib", 10000),
        "a file": lambda h: h.leak("files", 1),
        "sockets": lambda h: h.leak("sockets", 100),
    },
}


class Planted(unittest.TestCase):
    def test_the_history_as_recorded_breaks_nothing(self):
        for name, (cases, complaints) in report.verdicts(Tampering().record).items():
            self.assertEqual(complaints, [])
            self.assertTrue(cases or name in NOT_RECORDED, name)

    def test_each_check_catches_its_errors(self):
        for check in CHECKS:
            for error, plant in PLANTS[check.__name__].items():
                with self.subTest(check=check.__name__, error=error):
                    tampering = Tampering()
                    plant(tampering)
                    self.assertTrue(any(check(Record(tampering.events))))

    def test_the_timeline_has_a_bar_for_each_fault(self):
        record = Tampering().record
        drawing = ElementTree.fromstring(timeline.draw(record, report.latencies(record)))
        self.assertEqual(len(drawing.findall(".//{*}title")), len(record.faults))
