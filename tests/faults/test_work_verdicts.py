"""The checks of farm_work.py excuse only what a fault struck, and do not pass an empty record."""
import collections
import contextlib
import io
import unittest

from farm_work import verdicts

HOME, NODES, BYSTANDER = 18, [1, 2, 3, 4, 5, 6], 9
TOLD = "vp: some of the job's processes were killed by node failure\n"


def complaints(check, job, struck, fault="crash", orders=()):
    job = {"id": 7, "start": 0, "t": 5, "nodes": NODES, "status": 0, "stdout": "", "stderr": TOLD, "files": {}, **job}
    events = {"farm": [{"home": HOME}], "job": [job], "fault": [{"kind": fault, "start": 1, "t": 2, "nodes": [struck]}],
              "order": [{"job": 7, "t": 1, "source": source, "destination": destination} for source, destination in orders]}
    return [case for case in check(collections.defaultdict(list, events)) if case]


class Excuses(unittest.TestCase):
    def assert_only_excused_by(self, check, job, node, other):
        self.assertFalse(complaints(check, job, node))
        self.assertTrue(complaints(check, job, other))
        self.assertTrue(complaints(check, job, node, "short pause"))

    def test_a_job_fails_only_with_one_of_its_nodes(self):
        job = {"kind": "pipeline", "status": 137}
        self.assert_only_excused_by(verdicts.losses_are_told, job, 4, BYSTANDER)
        self.assertFalse(complaints(verdicts.losses_are_told, job, BYSTANDER, orders=[(4, BYSTANDER)]))

    def test_no_fault_excuses_a_crash(self):
        job = {"kind": "pipeline", "status": 1, "stderr": "Segmentation fault\n"}
        self.assertTrue(complaints(verdicts.losses_are_told, job, 1))
        self.assertTrue(complaints(verdicts.no_program_crashes, {**job, "stderr": job["stderr"] + TOLD}, 1))

    def test_a_child_is_lost_only_with_its_own_node(self):
        job = {"kind": "talkers", "children": 1, "stdout": "reaped 2 137 killed by node failure\n"}
        self.assert_only_excused_by(verdicts.children_succeed_or_are_lost, job, 2, 3)

    def test_a_subreaper_collects_the_orphans_that_were_spared(self):
        job = {"kind": "adoption", "arguments": [HOME, *NODES[1:]], "stdout": "reaper 0\n"}
        self.assertTrue(complaints(verdicts.subreapers_collect_once, job, 3))
        job["stdout"] += "adopted 101\nadopted 102\ncollected 101 1\ncollected 102 2\n"
        self.assert_only_excused_by(verdicts.subreapers_collect_once, job, 3, 2)

    def test_a_watched_writer_is_cut_short_only_with_its_own_node(self):
        ends = "".join(f"reaped {writer} 0 seen through a pidfd\n" for writer in "123")
        job = {"kind": "watchers", "arguments": [1], "stdout": "job 7\nline 1 1 x.\nline 2 1 x.\n" + ends}
        self.assert_only_excused_by(verdicts.pidfds_are_ready_only_at_the_end, job, 3, 4)

    def test_the_spared_all_get_the_lock(self):
        job = {"kind": "lockers", "arguments": NODES[:4], "files": {turn: f"{turn} {turn}.5" for turn in range(6)}}
        self.assert_only_excused_by(verdicts.locks_exclude_or_their_loss_is_told, job, 4, 5)

    def test_a_record_with_no_cases_fails(self):
        with contextlib.redirect_stdout(io.StringIO()):
            self.assertEqual(verdicts.judge([{"event": "farm", "home": HOME}]), 1)
