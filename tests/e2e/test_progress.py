"""What users and operators see of a job's progress, and limits on memory."""
import sys
from pathlib import Path

from harness import VP, ClusterTest, eventually

sys.path.insert(0, str(Path(__file__).parents[2] / "python"))
import vproc  # noqa: E402

MIB = 1 << 20
PYTHON = "/usr/bin/python3"
BURN = f"{PYTHON} -c 'import time\nwhile time.process_time() < 1: pass'"


def hog(mib, then="time.sleep(1000)"):
    return f"{PYTHON} -uc 'import os, time; kept = b\"x\" * ({mib} << 20); print(\"full\"); {then}'"


class Progress(ClusterTest):
    nodes, up_options = 5, ("--cores", "1", "--memory", "400M")

    def setUp(self):
        self.cluster.await_all_up()
        self.cluster.must("balance", "off")

    def counts(self, job):
        row = self.cluster.job(job)
        return row["queued"], row["done"], row["failed"]

    def finished(self, script):
        return int(self.cluster.vp("run", "-c", f"echo $$; {script}").stdout.split()[0])

    def test_a_job_whose_frames_crashed_says_so_as_soon_as_it_has_ended(self):
        job = self.finished("for i in $(seq 30); do need sh -c \"exit $((i % 3))\" & done; need -c 99 true; wait")
        self.assertEqual((self.cluster.job(job)["status"], self.counts(job)), (0, (0, 10, 21)))
        failures = self.cluster.ask("failures", job)
        self.assertEqual(sorted((row["command"], row["status"], row["reason"]) for row in failures),
                         [("sh -c exit 1", 1, "exited")] * 10 + [("sh -c exit 2", 2, "exited")] * 10 + [("true", 1, "exited")])
        client = vproc.Cluster(self.cluster.environment()["VP_CLUSTER"], vp=VP)
        self.assertEqual((client.wait(job).failed, len(client.failures(job))), (21, 21))
        self.assertRegex(self.cluster.must("metrics"), r'vproc_user_needs_failed{user="[^"]+"} [1-9]')
        top = self.terminal(VP, "top")
        top.expect(rf"{job}\D.*\b10\b.*\b21\b")

    def test_needs_that_are_lost_with_a_node_are_named(self):
        client = self.job("for i in 1 2 3 4 5 6 7; do need sleep 100$i & done; wait", node=1)
        eventually(lambda: self.counts(client.job) == (2, 0, 0), "two to be left waiting")
        lost, = (row for row in eventually(lambda: [row for row in self.cluster.ask("ps", "--job", client.job)
                                                    if row["node"] == 5 and row["command"].startswith("sleep")], "a frame"))
        self.cluster.admin("restart", 5)
        eventually(lambda: self.counts(client.job) == (1, 0, 1), "the loss")
        self.assertEqual([(row["pid"], row["node"], row["status"], row["reason"]) for row in self.cluster.ask("failures", client.job)],
                         [(lost["pid"], 5, 137, "killed by node failure")])

    def test_holders_that_are_stopped_or_blocked_on_a_queued_process_are_named(self):
        def await_reason(job, text):
            eventually(lambda: text in (self.cluster.job(job)["waiting_for"] or ""), text)
        filler = self.job("for i in 1 2 3 4; do need sleep 1000 & done; echo $!; wait")
        holder = int(filler.line())
        eventually(lambda: sum(row["cores_held"] for row in self.cluster.ask("nodes")) == 4, "the farm to fill")
        self.assertIsNone(self.cluster.job(filler.job)["waiting_for"])
        self.cluster.must("kill", "-s", "STOP", holder)
        await_reason(filler.job, f"process {holder} on node {self.cluster.process(holder)['node']} is stopped and holds room")
        self.cluster.must("kill", "-s", "CONT", holder)
        eventually(lambda: not self.cluster.job(filler.job)["waiting_for"], "it to go on")
        pipeline = self.job("need head -c 10000000 /dev/zero | need wc -c")
        await_reason(pipeline.job, "holds room and sleeps on a pipe to it")
        queued, = (row["pid"] for row in self.cluster.ask("ps", "--job", pipeline.job) if row["state"] == "queued")
        await_reason(pipeline.job, f"process {queued}, which is queued")
        self.cluster.must("kill", holder)
        self.assertEqual(pipeline.finish(), (0, "10000000\n"))

    def test_time_is_counted_once_through_moves_and_for_short_programs(self):
        client = self.job(f"{BURN.replace('pass', 'pass' + chr(10) + 'print(1, flush=True); input()')} <&0")
        self.assertEqual(client.line(), "1")
        program, = (row for row in self.cluster.ask("ps", "--job", client.job) if row["command"].startswith(PYTHON))
        for node in (1, 2, 3):
            self.cluster.must("migrate", program["pid"], node)
        eventually(lambda: self.cluster.process(program["pid"])["memory"] > MIB, "its memory")
        eventually(lambda: 1 <= self.cluster.process(program["pid"])["cpu_seconds"] < 1.5, "its time")
        eventually(lambda: MIB < self.cluster.job(client.job)["memory"] < 50 * MIB, "the job's memory")
        client.send("\n")
        self.assertEqual(client.status(), 0)
        eventually(lambda: 1 <= self.cluster.job(client.job)["cpu_seconds"] < 1.5, "the job's time")
        brief = self.finished(f"for i in 1 2 3 4 5 6 7 8 9 10; do {BURN.replace('< 1', '< 0.1')} & done; wait")
        self.assertGreaterEqual(self.cluster.job(brief)["cpu_seconds"], 1)

    def test_a_need_that_outgrows_its_memory_loses_its_largest_program_only(self):
        neighbour = self.job(f"need -m 100M {hog(60)}")
        neighbour.expect("full")
        client = self.job(f"""f() {{ {hog(40)} & small=$!; {hog(80)} & wait $!; echo "$? $WAIT_REASON"; sleep 1; kill $small; }}
                              need -m 100M f; echo $?""")
        self.assertEqual(client.finish()[1].replace("full", "").split("\n")[-3:], ["137 killed for memory", "0", ""])
        self.assertRegex(self.cluster.job(client.job)["notices"], "killed for memory: it outgrew the 100MiB")
        self.assertEqual(self.counts(neighbour.job), (0, 0, 0))
        job = self.finished(f"need -m 50M {hog(100)}")
        self.assertEqual([row["reason"] for row in self.cluster.ask("failures", job)], ["killed for memory"])

    def test_pages_that_forks_share_count_once(self):
        forks = "[os.fork() for _ in range(3)]; time.sleep(2); os._exit(0)"
        self.assertRan(self.cluster.vp("run", "-c", f"need -m 150M {hog(80, forks)}"), 0, "full\n", r"\A\Z")

    def start_idler(self, script):
        """Starts a program that asks for nothing on node 2."""
        idler = self.job(f'{script} & wait $!; echo "$? $WAIT_REASON"', "--place", "here", node=2)
        idler.expect("full")
        program, = (row["pid"] for row in self.cluster.ask("ps", "--job", idler.job) if row["command"].startswith(PYTHON))
        return idler, program

    def test_work_that_asked_for_nothing_is_moved_when_memory_is_short(self):
        idler, program = self.start_idler(hog(200))
        frames = self.job(f'f() {{ [ $(whereami) != 2 ] || {hog(250)}; }}; g() {{ sleep 1; f; }}\n'
                          "for i in 1 2 3 4 5; do need -m 300M g & done; wait")
        frames.expect("full")
        eventually(lambda: self.cluster.process(program)["node"] != 2, "the program to leave")
        self.assertEqual(self.counts(frames.job), (0, 4, 0))

    def test_work_that_asked_for_nothing_is_ended_if_it_fits_nowhere(self):
        idler, _ = self.start_idler(hog(200))
        frames = self.job(f'f() {{ [ $(whereami) != 2 ] || {hog(250)}; sleep 1000; }}\n'
                          "for i in 1 2 3 4 5; do need -m 300M f & done; wait")
        idler.expect("137 killed for memory")
        self.assertEqual(self.counts(frames.job), (0, 0, 0))
