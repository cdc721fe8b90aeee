"""need --name and --log, vp frames, vp failures and vp usage."""
import datetime
import json
import os
import sys
from pathlib import Path

from harness import VP, ClusterTest, eventually, is_sanitized

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import vproc  # noqa: E402

MIB = 1 << 20


class History(ClusterTest):
    nodes, up_options = 4, ("--cores", "2", "--memory", "800M")

    def setUp(self):
        self.cluster.await_all_up()
        self.client = vproc.Cluster(self.cluster.environment()["VP_CLUSTER"], vp=VP)
        self.folder = Path(self.cluster.environment()["VP_CLUSTER"], "history")

    def finished(self, script, *options):
        return int(self.cluster.vp("run", *options, "-c", f"echo $$; {script}").stdout.split()[0])

    def lines(self, job):
        return [json.loads(line) for file in self.folder.glob(f"{job}/*.jsonl") for line in file.read_text().split("\n")[:-1]]

    def test_each_attempt_has_its_name_log_time_and_memory(self):
        self.write("frame.py", "import os, sys, time\nkept = b'x' * (60 << 20)\nwhile time.process_time() < 0.3: pass\n"
                               "n = os.environ['VP_ATTEMPT']; print('out', n, flush=True); print('err', n, file=sys.stderr); sys.exit(2 - int(n))")
        job = self.finished("need -c 2 -m 300M --retry 1 --on fail --name 'a \"b\"' --log 'f 1.log' sh -c '/usr/bin/python3 frame.py; exit $?'",
                            "--name", "sh010")
        frames = self.client.frames(job)
        self.assertEqual([(f.name, f.attempt, f.state, f.status, f.cores, f.memory) for f in frames],
                         [('a "b"', 1, "failed", 1, 2, 300 * MIB), ('a "b"', 2, "done", 0, 2, 300 * MIB)])
        self.assertEqual(Path(frames[0].log).read_text(), "out 1\nerr 1\nout 2\nerr 2\n")
        # Linux counts what a process had before its exec, and under the sanitizers the helper that forks it has 250 MiB.
        most_memory = (400 if is_sanitized() else 100) * MIB
        for frame in frames:
            self.assertTrue(60 * MIB < frame.peak_memory < most_memory and 0.29 < frame.cpu_seconds < 0.59, frame)
            self.assertTrue(frame.queued <= frame.started < frame.ended and frame.seconds > 0.29, frame)
        use, = (use for use in self.client.usage(since="1h", by="job") if use.job == job)
        self.assertEqual((use.name, use.attempts, use.failed), ("sh010", 2, 1))
        self.assertAlmostEqual(use.core_hours_held * 3600, 2 * sum(f.seconds for f in frames), delta=0.01)
        self.assertAlmostEqual(use.core_hours_used * 3600, sum(f.cpu_seconds for f in frames), delta=0.01)
        later, = (use for use in self.client.usage(since=frames[1].started, by="job") if use.job == job)
        self.assertAlmostEqual(later.core_hours_held * 3600, 2 * frames[1].seconds, delta=0.02)
        self.assertEqual(self.client.usage(since="2100-01-01"), [])
        self.assertRan(self.cluster.vp("usage", "--since", "soon"), 2)

    def test_a_log_takes_the_place_of_any_stream_and_one_that_cannot_be_opened_fails_the_frame(self):
        self.assertRan(self.cluster.vp("run", "-c", "f() { echo $# $1; >made; }; need -o made --log g.log f one | cat; cat g.log"), 0, "1 one\n")
        done = self.cluster.vp("run", "-c", "need --log none/x echo ran")
        self.assertTrue(done.returncode != 0 and done.stdout == "" and "none/x" in done.stderr, done)
        self.assertRan(self.cluster.vp("run", "-c", "need --log '' true"), 2)

    def test_queued_and_running_frames_are_listed_and_a_move_keeps_the_record(self):
        client = self.job("for i in 1 2 3 4 5; do need -c 2 --name f$i --log q$i.log sleep 1000 & done; wait")

        def states():
            return sorted(frame.state for frame in self.client.frames(client.job))
        eventually(lambda: states() == ["queued"] + ["running"] * 4, "the farm to fill")
        queued, = self.client.frames(client.job, "queued")
        self.assertEqual((queued.name, queued.command, queued.started, os.path.exists(queued.log)), ("f5", "sleep 1000", None, False))
        ended, moved = self.client.frames(client.job, "running")[:2]
        for frame in (queued, ended):
            self.client.kill(frame.pid)
        eventually(lambda: self.cluster.vp("migrate", moved.pid, ended.node).returncode == 0, "the move")
        self.client.kill(job=client.job)
        client.status()
        frames = {frame.pid: frame for frame in self.client.frames(client.job)}
        self.assertEqual(states(), ["failed"] * 4)
        self.assertEqual((frames[moved.pid].node, frames[moved.pid].started), (ended.node, moved.started))

    def test_python_steers_a_job_and_its_account_is_charged(self):
        self.client.share("ocean", 3)
        self.assertIn(("ocean", 3), [(account.name, account.weight) for account in self.client.accounts()])
        job = self.client.start("need --retry 0 sleep 1000", account="ocean", priority=-2, output="/dev/null")
        self.assertEqual(self.client.job(job).priority, -2)
        first, = eventually(lambda: self.client.frames(job, "running"), "the frame")
        self.client.priority(job, -7)
        self.client.limit(job, cores=0)
        self.client.requeue(first.pid)
        eventually(lambda: [(f.attempt, f.state) for f in self.client.frames(job)] == [(1, "failed"), (2, "queued")], "the next attempt")
        self.client.kill(job=job)
        ended = self.client.wait(job)
        self.assertEqual((ended.account, ended.priority, ended.cores_limit), ("ocean", -7, 0))
        self.assertIn(("ocean", 1), [(use.account, use.attempts) for use in self.client.usage(by="account")])

    def test_a_time_or_size_that_could_be_misread_is_refused(self):
        for since in "7", "2027", "20270108", "08-01-27", "2027-02-31", "2027-01-08-12", "2027-01-08 18:00.5":
            self.assertRan(self.cluster.vp("usage", "--since", since), 2)
        self.assertRan(self.cluster.vp("run", "-c", "need -m 16 true"), 2)
        job = self.finished("need true", "--priority", "+0")
        for zone in datetime.timezone(datetime.timedelta(hours=-7)), datetime.timezone(datetime.timedelta(hours=5.5)), None:
            for minutes, expected in (-10, True), (10, False):
                uses = self.client.usage(since=datetime.datetime.now(zone) + datetime.timedelta(minutes=minutes), by="job")
                self.assertEqual(job in [use.job for use in uses], expected, (zone, minutes))

    def test_the_frames_of_a_job_that_was_run_again_name_its_successor(self):
        job = self.client.start("need false", retry=1, output="/dev/null")
        self.client.wait(job)
        successor = self.client.resume(job)
        self.client.wait(successor)
        with self.assertWarnsRegex(RuntimeWarning, f"run again as job {successor}"):
            self.assertEqual(len(self.client.failures(job)), 1)

    def test_python_sets_and_removes_counts_and_accounts(self):
        self.client.count("nuke", 3)
        self.client.share("gone", 1)
        self.assertEqual(self.client.counts(), [vproc.Count("nuke", 3, 0)])
        self.client.remove_count("nuke")
        self.client.remove_account("gone")
        self.assertEqual((self.client.counts(), "gone" in [account.name for account in self.client.accounts()]), ([], False))

    def test_failures_have_no_cap_and_outlast_the_cluster_and_a_gap_is_named(self):
        job = self.finished("for i in $(seq 700); do need false & done; wait")
        self.assertEqual(len(self.cluster.ask("failures", job)), 700)
        eventually(lambda: list(self.folder.glob(f"{job}/*.end")), "the job's end to be written")
        self.assertEqual(len({line["pid"] for line in self.lines(job)}), len(self.lines(job)))
        last = self.finished("need true; need true; need true")
        self.cluster.admin("down", "--keep")
        self.assertEqual(len(self.lines(last)), 3)
        self.cluster.admin("up")
        self.assertEqual(len(self.cluster.ask("failures", job)), 700)

        unlisted = self.folder.joinpath(str(job)).rename(self.folder / "5000000")
        self.assertEqual(len(self.cluster.ask("frames", 5000000)), 700)
        file, = unlisted.glob("*.jsonl")
        file.write_text(file.read_text().split("\n", 3)[3])
        done = self.cluster.vp("frames", 5000000)
        self.assertTrue(done.returncode == 1 and "3 of its 700 attempts are missing" in done.stderr, done.stderr)
        done = self.cluster.vp("usage")
        self.assertTrue(done.returncode == 1 and "job 5000000: at least 3" in done.stderr, done.stderr)
        next(unlisted.glob("*.end")).unlink()
        self.assertIn("its end was never written", self.cluster.vp("frames", 5000000).stderr)
        self.assertRan(self.cluster.vp("frames", 5000001), 1, "")
