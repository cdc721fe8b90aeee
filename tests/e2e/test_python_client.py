"""The Python client, on a real cluster."""
import contextlib
import os
import shutil
import signal
import subprocess
import sys
import warnings
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import ROOT, VP, ClusterTest, eventually

PACKAGE = ROOT / "python"
sys.path.insert(0, str(PACKAGE))
import vproc


class Client(ClusterTest):
    nodes = 5

    def setUp(self):
        self.farm = vproc.Cluster(self.cluster.folder, node=1, vp=VP)
        self.enterContext(contextlib.chdir(self.cluster.files))  # Where a detached job's output goes.

    def test_missed_events_are_told_of_though_no_other_follows(self):
        vp = self.write("vp", "#!/bin/sh\necho 'vp: went on to another node; events may have been missed' >&2")
        os.chmod(vp, 0o755)
        with warnings.catch_warnings(action="error"), self.assertRaisesRegex(RuntimeWarning, "missed"):
            next(vproc.Cluster(vp=os.path.abspath(vp)).events())

    def test_arguments_may_be_bytes_and_the_folder_relative(self):
        farm = vproc.Cluster(os.path.relpath(self.cluster.folder), vp=VP)
        self.assertEqual(farm.run(["echo", b"x"], cwd="/").stdout, "x\n")

    def test_run_gives_the_output_and_any_status(self):
        done = self.farm.run('read -r word; echo "$word" & wait; echo oops >&2; exit 75', input="hello\n")
        self.assertEqual((done.returncode, done.stdout, done.stderr), (75, "hello\n", "oops\n"))
        script = self.write("count.sh", 'echo "$# $1"')
        self.assertEqual(self.farm.run([script, "--two words", 3]).stdout, "2 --two words\n")

    def test_a_job_is_resumed_once(self):
        job = self.farm.start("exit $((2 - VP_ATTEMPT))", retry=0)
        self.assertEqual(self.farm.wait(job).status, 1)
        successor = self.farm.resume(job)
        self.assertEqual(self.farm.wait(successor).status, 0)
        third = self.farm.resume(job)
        self.assertEqual((self.farm.wait(job).job, third in (job, successor)), (third, False))
        with self.assertRaisesRegex(vproc.Refused, "--detach"):
            self.farm.resume(int(self.farm.run("echo $$").stdout))

    def test_a_shot_is_followed_by_its_name_and_has_the_environment_that_it_was_given(self):
        first = self.farm.start("until [ -e cached ]; do sleep 0.05; done")
        shot = "need --each 1-3 --name f --log 'f.{}.log' sh -c 'echo $SHOW ${HOME-homeless}; [ {} != 2 ]'"
        job = self.farm.start(shot, name="py010", after=first, after_any=[first], env={"SHOW": "dragon", "PATH": "/usr/bin:/bin"})
        self.assertEqual(self.farm.status("py010").state, "queued")
        self.write("cached", "")
        self.assertEqual(self.farm.wait("py010").job, job)
        status = self.farm.status(job)
        self.assertEqual((status.frames, status.done, status.unfinished), (3, 2, ["f.2"]))
        self.assertEqual([frame.name for frame in self.farm.frames("py010", "failed", latest=True)], ["f.2"])
        self.assertEqual((self.farm.logs(job, "f.2"), self.farm.frames()), ("dragon homeless\n", []))

    def test_frames_are_requeued_skipped_and_redone(self):
        job = self.farm.start("need --each 1-3 --name m --hold -o 'm.{}' sh -c '[ {} = 1 ] || [ -e m.mended ] && echo >>m.{}'")
        eventually(lambda: (status := self.farm.status(job)).held == 2 and status.done == 1, "two frames to be held")
        self.farm.skip(job, "m.3")
        self.write("m.mended", "")
        self.farm.requeue(job, "m.2")
        self.assertEqual(self.farm.wait(job).status, 0)
        self.assertEqual([frame.state for frame in self.farm.frames(job, latest=True)], ["done", "done", "skipped"])
        self.farm.wait(self.farm.resume(job, redo=["m.1", "m.3"]))
        self.assertEqual([len(Path(f"m.{n}").read_text()) for n in (1, 2, 3)], [2, 1, 1])
        self.assertEqual(self.farm.status(job).done, 3)

    def test_output_keeps_its_bytes(self):
        header = b"\x89PNG\r\n\x1a\n\r"
        self.assertEqual(os.fsencode(self.farm.run(["cat"], input=os.fsdecode(header)).stdout), header)
        job = self.farm.start(r"printf '\211PNG\r\n\032\n\r'")
        self.farm.wait(job)
        self.assertEqual(os.fsencode(self.farm.logs(job)), header)

    def test_missed_events_are_told_of(self):
        stand_in = Path(self.write("vp", "#!/bin/sh\necho 'vp: 3 events were dropped' >&2; echo '{}'\n"
                                         "echo 'vp: lost node 1' >&2; exit 75\n"))
        stand_in.chmod(0o755)
        events = vproc.Cluster(vp=str(stand_in.absolute())).events()
        with self.assertWarnsRegex(RuntimeWarning, "^3 events were dropped$"):
            self.assertEqual(next(events), {})
        self.assertRaisesRegex(vproc.TryAgain, "^lost node 1$", next, events)

    def test_a_job_is_listed_moved_signalled_and_waited_for(self):
        job = self.farm.start("trap 'exit 75' INT; (trap - INT; exec sleep 1000) & wait")
        eventually(lambda: any(row.command == "sleep 1000" for row in self.farm.processes(job=job)), "the child")
        self.farm.migrate(job, 3)
        self.assertEqual([row.node for row in self.farm.processes(pid=job)], [3])
        self.assertIn((job, "running"), [(row.job, row.state) for row in self.farm.jobs()])
        self.assertRaises(vproc.TryAgain, self.farm.wait, job, timeout=0.2)
        self.farm.kill(group=job, signal=signal.SIGINT)
        ended = self.farm.wait(job)
        self.assertEqual((ended.status, ended.reason), (75, "exited"))
        self.assertRaises(vproc.NoSuchProcess, self.farm.kill, job)

    def test_final_errors_are_not_retryable(self):
        for error, call in ((vproc.NoSuchProcess, lambda: self.farm.wait(1999999)),
                            (vproc.Refused, lambda: self.farm.drain(99)),
                            (vproc.UsageError, lambda: self.farm.kill(5, signal="NOPE")),
                            (vproc.UsageError, lambda: self.farm.kill(5, job=5))):
            with self.assertRaises(error) as caught:
                call()
            self.assertFalse(caught.exception.retryable)

    def test_a_kill_that_is_retried_under_its_request_id_arrives_once(self):
        job = self.job("migrate 5; trap 'echo signalled' USR1; echo ready; until read -r _; do :; done", node=1)
        job.expect("ready\n")
        self.cluster.admin("pause", 5)
        try:
            with self.assertRaises(vproc.TryAgain) as caught:
                self.farm.kill(job.job, signal="USR1", timeout=0.2)
        finally:
            self.cluster.admin("resume", 5)
        self.farm.kill(job.job, signal="USR1", request_id=caught.exception.request_id)
        job.send("\n")
        self.assertEqual(job.finish(), (0, "signalled\n"))

    def test_a_drain_shows_in_the_nodes_and_the_events(self):
        events = self.farm.events()
        with ThreadPoolExecutor() as pool:
            first = pool.submit(next, (event for event in events if event["event"] == "node_draining"))
            while not first.done():
                self.farm.drain(4)
                self.assertEqual(self.farm.nodes()[3].state, "draining")
                self.farm.undrain(4)
        events.close()
        self.assertEqual(first.result()["node"], 4)

    def test_pip_installs_it(self):
        source, target = shutil.copytree(PACKAGE, self.cluster.files / "source"), self.cluster.files / "installed"
        subprocess.run([sys.executable, "-m", "pip", "install", "-q", "--no-index", "--no-build-isolation",
                        "--target", target, source], check=True)
        program = f"import vproc; print(len(vproc.Cluster(vp={VP!r}).nodes()))"
        self.assertEqual(subprocess.check_output([sys.executable, "-c", program], cwd=target, env=self.cluster.environment()), b"5\n")
