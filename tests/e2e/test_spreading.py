"""Shots use the farm however they are written, what is sequential stays, and what cannot leave is named and waited for."""
import collections
import shutil
import unittest

from harness import eventually
from rig import RigTest

PYTHON = "/usr/bin/python3"
EIGHT = "for i in 1 2 3 4 5 6 7 8; do"
POOL = """
import multiprocessing, subprocess
def render(frame):
    subprocess.run("./frame", check=True)
if __name__ == "__main__":
    multiprocessing.get_context("{}").Pool(8).map(render, range(8), 1)
"""
LICENSED = "import os, socket, sys; held = socket.socket(); print(os.getpid(), flush=True); input(); held.close(); input()"


class SpreadingTest(RigTest):

    def setUp(self):
        super().setUp()
        self.rig.must("balance", "off")
        eventually(lambda: not self.rig.ask("ps"), "earlier jobs to end")


class Shots(SpreadingTest):
    def setUp(self):
        super().setUp()
        # No frame ends before all eight have begun, so none can take the place of another.
        shutil.rmtree(self.rig.files / "begun", ignore_errors=True)
        (self.rig.files / "begun").mkdir()
        self.write("frame", '#!/bin/bash\n: >begun/$$\nuntil set -- begun/*; [ $# = 8 ]; do sleep 0.1; done\nhostname\n', 0o755)

    def assertSpreads(self, *command):
        done = self.rig.vp("run", *command)
        self.assertRan(done, 0)
        frames = collections.Counter(done.stdout.split())
        self.assertEqual(frames.total(), 8, done.stdout + done.stderr)
        self.assertGreaterEqual(len(frames), 3, frames)
        self.assertLessEqual(max(frames.values()), 4, frames)

    def test_functions(self):
        self.assertSpreads("bash", "-c", f"render() {{ /bin/true; ./frame; /bin/true; }}; {EIGHT} render & done; wait")

    def test_subshells(self):
        self.assertSpreads("dash", "-c", f"{EIGHT} (./frame; /bin/true) & done; wait")

    def test_and_lists(self):
        self.assertSpreads("bash", "-c", f"{EIGHT} ./frame && /bin/true & done; wait")

    def test_pipelines_in_the_background(self):
        self.assertSpreads("bash", "-c", f"{EIGHT} (./frame | cat) & done; wait")

    def test_a_loop_that_reads_a_pipe(self):
        self.assertSpreads("bash", "-c", "seq 8 | { while read -r n; do ./frame & done; wait; }")

    def test_a_pool_of_forks(self):
        self.assertSpreads(PYTHON, self.write("pool.py", POOL.format("fork")))

    def test_a_pool_of_new_interpreters(self):
        self.assertSpreads(PYTHON, self.write("pool.py", POOL.format("spawn")))

    def test_threads_that_feed_their_frames(self):
        self.assertSpreads(PYTHON, "-c", "import concurrent.futures as f, subprocess as s\n"
                           "list(f.ThreadPoolExecutor(8).map(lambda _: s.run('./frame', input=b'scene'), range(8)))")

    def test_a_frame_whose_parent_feeds_it_at_once_is_no_stage_of_a_pipeline(self):
        script = self.write("feed.py", """import concurrent.futures as f, subprocess as s, sys
def start(_):
    frame = s.Popen(["sleep", "99"], stdin=s.PIPE)
    frame.stdin.write(b"scene")
    frame.stdin.close()
    return frame
frames = list(f.ThreadPoolExecutor(16).map(start, range(256)))
s.run([sys.argv[1], "ps", "--json"], check=True)
for frame in frames:
    frame.kill()
    frame.wait()""")
        done = self.rig.vp("run", PYTHON, script, "vp")
        self.assertRan(done, 0)
        self.assertEqual(done.stdout.count("beside the stage that feeds it"), 0)

    def test_xargs(self):
        self.assertSpreads("bash", "-c", "seq 8 | xargs -P 8 -n 1 ./frame")

    @unittest.skipUnless(shutil.which("parallel"), "needs GNU parallel")
    def test_gnu_parallel(self):
        self.assertSpreads("env", f"HOME={self.rig.files}", "parallel", "-j", 8, "./frame", ":::", *range(8))

    @unittest.skipUnless(shutil.which("node"), "needs Node.js")
    def test_nodejs_with_input_and_output(self):
        self.assertSpreads("node", "-e", """for (let i = 0; i < 8; i++)
            require("child_process").exec("cat; seq 100000 >&2; ./frame; exit 3", (error, out, errors) => {
                if (error.code == 3 && out.startsWith("scene") && errors.length == 588895) process.stdout.write(out.slice(5));
            }).stdin.end("scene");""")

    def test_a_script_that_holds_a_lock(self):
        self.assertSpreads("bash", "-c", f"exec 9>lock; flock 9; {EIGHT} ./frame & done; wait")

    def test_a_script_under_flock(self):
        self.assertSpreads("flock", "lock", "bash", "-c", f"{EIGHT} ./frame & done; wait")

    def test_separate_runs(self):
        clients = [self.start("run", "./frame") for _ in range(8)]
        frames = collections.Counter(client.finish() for client in clients)
        self.assertEqual(frames, {(0, f"render{machine}\n"): 2 for machine in self.rig.machines})


class Staying(SpreadingTest):
    def test_sequential_scripts_and_pipelines_stay(self):
        for script in ("hostname; x=$(hostname); echo $x; (hostname; hostname)",
                       "{ hostname; hostname; } | (cat; hostname; hostname) | timeout 20 sh -c 'cat; hostname'",
                       "seq 4 | while read -r n; do hostname; done",
                       "exec > >(echo >ready; exec cat); until [ -e ready ]; do :; done; sleep 1; hostname; hostname; hostname"):
            done = self.rig.vp("run", "bash", "-c", script)
            self.assertEqual(set(done.stdout.split()), {"render1"}, script)

    def test_a_subshells_commands_go_to_one_node(self):
        done = self.rig.vp("run", "bash", "-c", "sleep 600 & (hostname; hostname; hostname) & wait $!; kill %1")
        self.assertRegex(done.stdout, r"\A(render[2-4]\n)\1\1\Z")

    def test_a_run_that_is_tied_stays_beside_another(self):
        self.start("run", "bash", "-c", "echo; exec sleep 600").line()
        self.assertRan(self.rig.vp("run", "hostname", env={"PWD": "/run"}), 0, "render1\n")
        self.rig.sh("echo scene >/run/scene")
        self.assertRan(self.rig.vp("run", "cat", "/run/scene"), 0, "scene\n")
        self.assertRan(self.rig.vp("run", "-c", "migrate 1; exec hostname"), 0, "render1\n")

    def is_locked(self):
        return self.rig.sh("flock -n lock true").returncode != 0

    def test_a_frame_elsewhere_keeps_its_scripts_lock_until_it_ends(self):
        client = self.start("run", "bash", "-c", """exec 9>lock; flock 9; sleep 600 9>&- &
            sh -c 'hostname; read _; flock -u 9; echo; read _; flock 9; echo; read _' <&0 &
            exec 9>&-; wait $!; kill %1""")
        self.assertNotEqual(client.line(), "render1")
        for expected in (True, False):
            self.assertEqual(self.is_locked(), expected)
            client.send("\n")
            client.line()
        self.assertTrue(self.is_locked())
        client.send("\n")
        self.assertEqual(client.status(), 0)
        self.assertFalse(self.is_locked())

    def test_a_lock_is_free_once_its_last_holder_has_been_waited_for(self):
        self.assertRan(self.rig.vp("run", "bash", "-c", """for i in {1..40}; do
            exec 9>lock; flock -n 9 || exit 1; /bin/true & /bin/true & /bin/true & exec 9>&-; wait; done"""), 0)

    def test_ps_says_why_for_as_long_as_it_holds(self):
        client = self.start("run", PYTHON, "-c", LICENSED)
        pid = int(client.line())
        eventually(lambda: self.rig.process(pid)["why"] == "it holds a socket (descriptor 3)", "the reason")
        self.assertRan(self.rig.vp("migrate", pid, 2), 1)
        client.send("\n")
        eventually(lambda: self.rig.process(pid)["why"] is None, "the reason to go")

    def test_ps_says_why_a_program_was_not_placed(self):
        client = self.job("""exec bash -c 'sleep 600 | sleep 601 & exec 3<>data; sleep 602 & wait'""")
        def reasons():
            return {row["command"]: row["why"] for row in self.rig.ask("ps", "--job", client.job)}
        eventually(lambda: "pipeline" in (reasons().get("sleep 601") or ""), "the later stage's reason")
        eventually(lambda: "shares its offset" in (reasons().get("sleep 602") or ""), "the refusal")
        self.assertIsNone(reasons()["sleep 600"])

    def test_a_placement_is_not_a_move(self):
        events = self.start("events")
        def is_watching():
            self.rig.must("run", "true")
            return events._fill(0)
        eventually(is_watching, "the first event")
        self.rig.must("run", "bash", "-c", f"{EIGHT} /bin/true & done; wait")
        self.rig.must("wait", self.rig.must("run", "--detach", "--output", "/dev/null", "true").strip())
        mover = self.rig.must("run", "-c", "migrate 2; echo $$").strip()
        self.assertIn(mover, events.expect(r"^.*moved.*\n")[0])

    def test_drain_waits_for_a_pinned_program_and_takes_no_work_meanwhile(self):
        client = self.start("run", PYTHON, "-c", LICENSED, node=4)
        client.line()
        self.addCleanup(self.rig.must, "undrain", 4)
        self.assertRan(self.rig.vp("drain", 4), 1, stderr="holds a socket")
        drain = self.start("drain", "--wait", 4)
        self.assertRan(self.rig.vp("drain", "--wait", "--timeout", 1, 4), 75, stderr="holds a socket")
        self.assertNotIn("render4", self.rig.must("run", "bash", "-c", f"{EIGHT} hostname & done; wait"))
        self.assertIsNone(drain.process.poll())
        client.send("\n\n")
        self.assertEqual((client.status(), drain.status()), (0, 0))
