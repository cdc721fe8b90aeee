"""An etcd member returns with a copy of its disk, and of everything beside it. No status that was told may be lost."""
import os
import re
import shutil
import time
import unittest
from pathlib import Path

from harness import PATIENCE, Cluster, eventually

ELECTION = 4  # Seconds in which two members that are free to vote elect a leader.


class OldDisk(unittest.TestCase):
    def setUp(self):
        self.cluster = Cluster(3)
        self.addCleanup(self.cluster.down)
        self.private, self.backup = self.cluster.folder / "private", self.cluster.root / "backup"

    def back_up(self, member):
        """While it runs, as a snapshot of its machine's disk would."""
        self.cluster.admin("pause", member)
        shutil.copytree(self.private, self.backup, ignore=lambda folder, names: [
            name for name in names if folder == str(self.private) and not name.startswith(f"{member}.")])
        self.cluster.admin("resume", member)

    def restore(self, member):
        shutil.rmtree(self.private / f"{member}.data")
        shutil.copytree(self.backup, self.private, dirs_exist_ok=True)

    def finish_job(self, status):
        self.assertEqual(self.cluster.vp("run", "-c", f"exit {status}").returncode, status)

    def assert_statuses(self, *statuses):
        """Of daemons that have only the store to go by."""
        self.cluster.admin("kill", "1-3")
        self.cluster.admin("restart", "1-3")
        self.assertEqual(sorted(job["status"] for job in self.cluster.ask("jobs")), list(statuses))

    def leave_a_status_to(self, holder, *, old, behind):
        """Once `old` is restored, only `holder` will have it."""
        self.cluster.admin("kill", behind)
        self.back_up(old)
        self.finish_job(7)
        self.cluster.admin("kill", holder, "1-3")

    def assert_status_outlives(self, holder):
        """The other two start first. It is stopped again at the end, or it could answer from its own copy."""
        self.cluster.admin("restart", "--no-wait", *{"etcd1", "etcd2", "etcd3"} - {holder})
        time.sleep(ELECTION)
        self.cluster.admin("up", "--timeout", PATIENCE)
        self.cluster.admin("kill", holder)
        self.assert_statuses(7)

    def test_it_elects_nobody_while_the_member_with_the_status_is_down(self):
        self.leave_a_status_to("etcd1", old="etcd3", behind="etcd2")
        self.cluster.admin("kill", "etcd3")
        self.restore("etcd3")
        self.assert_status_outlives("etcd1")

    def test_nor_if_the_copy_was_put_back_before_it_stopped(self):
        self.leave_a_status_to("etcd1", old="etcd3", behind="etcd2")
        self.cluster.admin("pause", "etcd3")
        shutil.copytree(self.backup, self.private, dirs_exist_ok=True)
        self.assert_status_outlives("etcd1")

    def test_after_a_loss_of_power_everywhere_the_most_complete_log_wins(self):
        self.leave_a_status_to("etcd1", old="etcd2", behind="etcd3")
        self.cluster.admin("down", "--keep")
        self.restore("etcd2")
        self.assert_status_outlives("etcd1")

    def test_it_catches_up_though_the_leader_remembers_that_it_had_more(self):
        self.cluster.admin("kill", "etcd3")
        self.finish_job(6)  # So that another leads.
        self.cluster.admin("up")
        self.back_up("etcd3")
        self.finish_job(7)
        self.cluster.admin("kill", "etcd3")
        self.restore("etcd3")
        self.assertEqual(self.cluster.admin("up"), "etcd3 is up again\n")
        self.cluster.admin("kill", "etcd1")
        self.finish_job(8)
        self.assert_statuses(6, 7, 8)

    def test_a_copy_from_before_it_was_replaced_is_replaced_again(self):
        self.back_up("etcd3")
        self.finish_job(7)
        self.cluster.admin("restart", "--wipe", "etcd3")
        self.cluster.admin("kill", "etcd3")
        self.restore("etcd3")
        self.cluster.admin("restart", "etcd3")
        self.cluster.admin("kill", "etcd1")
        self.assert_statuses(7)

    def test_all_can_stop_just_after_one_was_replaced(self):
        self.finish_job(7)
        self.cluster.admin("restart", "--wipe", "etcd2")
        self.cluster.admin("down", "--keep")
        self.cluster.admin("up", "--timeout", PATIENCE)
        self.assert_statuses(7)

    def test_a_learner_makes_way_for_a_member_that_would_wait_for_it_for_ever(self):
        self.back_up("etcd1")
        self.finish_job(7)
        self.cluster.admin("kill", "etcd3")
        shutil.rmtree(self.private / "etcd3.data")
        slow_etcd = self.cluster.files / "etcd"  # It stays a learner, as one does that has much to catch up on.
        slow_etcd.write_text("#!/bin/sh\necho $$ >learner.new; mv learner.new learner; exec sleep 1000")
        slow_etcd.chmod(0o755)
        self.cluster.must("cluster", "restart", "--no-wait", "etcd3", env={"PATH": f"{slow_etcd.parent}:{os.environ['PATH']}"})
        eventually((self.private / "learner").exists, "the learner")
        learner = Path("/proc", (self.private / "learner").read_text().strip())
        self.cluster.admin("kill", "etcd1-2")
        self.restore("etcd1")
        self.cluster.admin("restart", "--no-wait", "etcd1-2")
        eventually(lambda: not (learner / "cwd").exists(), "the learner to end")
        self.cluster.admin("up", "--timeout", PATIENCE)  # As its service would.
        self.cluster.admin("kill", "etcd2")
        self.assert_statuses(7)

    def test_members_that_only_crashed_need_no_third(self):
        self.finish_job(7)
        self.cluster.admin("kill", "etcd1-3")
        self.cluster.admin("restart", "etcd2")
        self.cluster.admin("restart", "etcd3")
        self.assert_statuses(7)

    def test_the_operator_can_vouch_for_a_disk_when_the_third_member_is_gone(self):
        self.finish_job(7)
        self.cluster.admin("down", "--keep")
        self.cluster.admin("restart", "--no-wait", "etcd2-3")
        advice = eventually(lambda: re.search(r"run: vp cluster (vouch .*)", "".join(
            log.read_text() for log in self.private.glob("logs/etcd*"))), "the advice")
        self.cluster.admin(*advice[1].split())
        self.assert_statuses(7)

    def take_the_store_back(self, meanwhile):
        """No member can know of it when all three are put back. The daemons run throughout."""
        self.cluster.admin("pause", "etcd1-3")
        for data in self.private.glob("etcd?.data"):
            shutil.copytree(data, self.backup / data.name)
        self.cluster.admin("resume", "etcd1-3")
        meanwhile()
        self.cluster.admin("kill", "etcd1-3")
        for data in self.backup.iterdir():
            shutil.rmtree(self.private / data.name)
            data.rename(self.private / data.name)
        self.cluster.admin("up")

    def test_daemons_write_again_the_statuses_that_the_whole_store_has_lost(self):
        self.take_the_store_back(lambda: self.finish_job(7))
        self.finish_job(8)
        self.assert_statuses(7, 8)

    def test_daemons_let_nobody_use_again_the_views_that_the_whole_store_has_lost(self):
        def views():
            log = (self.private / "logs/node-1.log").read_text()
            return [int(number) for number in re.findall(r" view (\d+):", log)]
        self.take_the_store_back(lambda: [self.cluster.admin("restart", 2) for _ in range(3)])
        eventually(lambda: any("gone back" in log.read_text() for log in self.private.glob("logs/node-*")), "the alarm")
        self.assert_statuses()
        self.assertEqual(views(), sorted(set(views())))
