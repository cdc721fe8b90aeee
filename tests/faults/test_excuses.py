"""The checks of campaign.py excuse only what a fault struck, and one that has no case does not pass."""
import contextlib
import io
import shutil
import tempfile
import unittest
from pathlib import Path

import checks
import job_checks
import report
from record import Record
from test_planted import NOT_RECORDED, RECORDED

HOME, VICTIM, BYSTANDER = 10, 5, 6
LOSS = "137 - killed by node failure"


def fault(kind, nodes, start, end):
    return {"event": "fault", "kind": kind, "nodes": nodes, "etcd": [], "start": start, "t": end}


def term(nodes, t):
    return {"event": "coordinators", "nodes": nodes, "t": t}


def job(kind, lines=(), run=1, status=None, stderr="", **facts):
    """It begins at 0 and ends at 30. Each line comes with its time."""
    events = [{"event": "run", "run": run, "kind": kind, "node": HOME, "t": 0, **facts}]
    events += [{"event": "output", "run": run, "t": t, "lines": [line]} for t, line in lines]
    status = job_checks.STATUSES[kind] if status is None else status
    return events + [{"event": "end", "run": run, "t": 30, "status": status, "stderr": stderr}]


def call(op, status, start, end, node=HOME, result=None, **facts):
    return {"event": "call", "run": 1, "op": op, "status": status, "start": start, "t": end, "node": node, "stderr": "",
            "result": result, **facts}


def complaints(check, events):
    return [case for case in check(Record(sorted(events, key=lambda event: event["t"]))) if case]


class Excuses(unittest.TestCase):
    def assert_excused(self, check, events, by, not_by):
        self.assertFalse(complaints(check, events + by))
        for others in not_by:
            with self.subTest(others):
                self.assertTrue(complaints(check, events + others))

    def test_the_ten_seconds_are_waived_only_while_two_coordinators_of_the_moment_are_out(self):
        late = [term([1, 2, 3], 0), fault("crash", [1], 2, 13), *job("canaries", [(1, "7 1 perched 1"), (14, f"8 1 reaped 7 {LOSS}")])]
        self.assert_excused(job_checks.crashes_are_reported_in_time, late, [fault("long pause", [2], 4, 9)], [
            [fault("short pause", [2], 9, 9.3)], [term([2, 3, 4], 6), fault("loss", [2], 9, 11)]])

    def test_a_pinned_process_is_lost_only_with_its_own_node(self):
        events = [*job("crowd", [(20, f"8 1 reaped 7 {LOSS}")], pinned=True),
                  call("ps", 0, 1, 1, result=[[7, 8, 8, 8, HOME, HOME, "running"]]),
                  call("migrate", 0, 2, 2, pid=7, destination=BYSTANDER), call("migrate", 0, 3, 3, pid=7, destination=VICTIM)]
        self.assert_excused(checks.statuses_are_true, events, [fault("crash", [VICTIM], 15, 20)],
                            [[fault("crash", [BYSTANDER], 15, 20)]])

    def test_a_fault_that_its_node_outlived_excuses_no_death(self):
        events = [*job("crowd", [(10, f"8 1 reaped 7 {LOSS}")]), fault("partition", [VICTIM], 5, 7)]
        self.assert_excused(checks.statuses_are_true, events, [], [job("canaries", [(1, f"3 1 perched {VICTIM}"), (25, "3 2 tick")], run=2)])

    def test_only_a_node_that_was_struck_is_blamed(self):
        events = job("crowd", stderr=f"vp: some of the job's processes were killed by node failure (node {VICTIM})\n")
        self.assert_excused(job_checks.only_struck_nodes_are_blamed, events, [fault("crash", [VICTIM], 15, 20)],
                            [[fault("crash", [BYSTANDER], 15, 20)]])

    def test_a_pipeline_fails_only_as_a_loss_makes_it_and_says_why(self):
        self.assert_excused(job_checks.jobs_end_with_their_status, [fault("crash", [VICTIM], 15, 20)],
                            job("pipeline", status=1, stderr="vp: some of the job's output was lost\n"),
                            [job("pipeline", status=1), job("pipeline", status=139, stderr="vp: some of the job's output was lost\n")])

    def test_a_call_fails_at_once_only_for_a_fault_of_the_node_that_was_asked(self):
        events = [*job("crowd"), call("ps", 75, 16, 16.1, node=VICTIM)]
        self.assert_excused(checks.only_faults_fail_calls, events, [fault("crash", [VICTIM], 15, 20)],
                            [[fault("crash", [BYSTANDER], 15, 20)], [fault("clock jump", [VICTIM], 15, 20)]])

    def test_a_node_that_stays_away_long_after_the_last_fault_is_not_excused(self):
        events = [*job("crowd"), call("ps", 75, 25, 25.1, node=VICTIM)]
        self.assert_excused(checks.only_faults_fail_calls, events, [fault("crash", [VICTIM], 15, 20)],
                            [[fault("crash", [VICTIM], 1, 2)]])

    def test_a_clock_jump_fails_no_call(self):
        events = [*job("crowd"), call("ps", 75, 1, 21)]
        self.assert_excused(checks.only_faults_fail_calls, events, [fault("partition", [BYSTANDER], 1, 21)],
                            [[fault("clock jump", [HOME], 1, 21)]])

    def test_a_check_with_no_case_fails_unless_it_is_not_claimed(self):
        with tempfile.TemporaryDirectory() as folder, contextlib.redirect_stdout(io.StringIO()):
            shutil.copy(RECORDED, folder)
            self.assertEqual(report.judge([Path(folder)], NOT_RECORDED), 0)
            self.assertEqual(report.judge([Path(folder)], NOT_RECORDED[1:]), 1)
