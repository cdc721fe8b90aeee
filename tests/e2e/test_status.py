"""A shot as a wrangler sees it: names for jobs, vp status, frames' logs, what it waits for, --after and tables."""
import json
import subprocess
from pathlib import Path

from harness import VP, VPD, ClusterTest, eventually, needs_root, until_there_is

ALICE, BOB, CAROL = 61001, 61002, 61003
STATES = ("queued", "running", "held", "done", "skipped", "failed")


class ShotTest(ClusterTest):
    nodes, up_options = 3, ("--cores", 2, "--memory", "4G")

    def setUp(self):
        self.cluster.await_all_up()
        eventually(lambda: not any(row["cores_held"] != 0 for row in self.cluster.ask("nodes")), "earlier tests' room to come free")

    def submit(self, script, *options, **how):
        job = int(self.cluster.must("run", "-d", *options, "-c", script, **how))
        self.addCleanup(self.cluster.vp, "kill", "-s", "KILL", "--job", job)
        return job

    def status(self, job):
        row, = self.cluster.ask("status", job)
        self.assertEqual(row["frames"], sum(row[state] for state in STATES))
        return row

    def counts(self, job):
        row = self.status(job)
        return {state: row[state] for state in STATES if row[state]}

    def await_counts(self, job, **counts):
        eventually(lambda: self.counts(job) == counts, f"the counts {counts}")


class Status(ShotTest):
    def shot(self, name, frames, body, options=""):
        """Shell text. A frame runs `body` with its number as $1, and then makes its picture."""
        self.write(f"{name}.sh", f"{body}\necho $1 >{name}.$1.exr\n")
        return (f"for f in $(seq {frames}); do need --name {name}.$f --log {name}.$f.log -o {name}.$f.exr {options} sh {name}.sh $f & done; wait")

    def pictures(self, name):
        return {path.name.removesuffix(".exr") for path in self.cluster.files.glob(f"{name}.*.exr")}

    def test_each_need_counts_once_through_retries_and_resumes(self):
        body = '[ $1 != 2 ] || [ $VP_ATTEMPT = 2 ] || exit 1; [ $1 -lt 9 ] || [ -e mended ] || exit 3'
        first = self.submit(self.shot("a", 10, body, "--retry 1 --on fail"), "--retry", 0, "--name", "sh010")
        self.cluster.must("wait", "sh010")
        self.assertEqual(self.status("sh010"), {
            "job": first, "latest": first, "name": "sh010", "user": self.cluster.job(first)["user"], "state": "finished", "status": 0,
            "frames": 10, "queued": 0, "running": 0, "held": 0, "done": 8, "skipped": 0, "failed": 2, "eta_seconds": 0,
            "waiting_for": None, "unfinished": ["a.9", "a.10"]})
        self.assertRegex(self.cluster.must("status", first), r"(?m)^failed: +a\.9-10$")
        self.write("mended", "")
        second = int(self.cluster.must("resume", "sh010"))
        self.cluster.must("wait", first)
        for job in (first, second, "sh010"):
            row = self.status(job)
            self.assertEqual((row["job"], row["latest"], row["done"], row["frames"], row["unfinished"]), (first, second, 10, 10, []))
        rows = self.cluster.ask("frames", first, "--latest")
        self.assertEqual({row["name"]: row["state"] for row in rows}, dict.fromkeys(self.pictures("a"), "done"))
        self.assertEqual(len(self.cluster.ask("frames", second)), 2)
        self.assertEqual(len(self.cluster.ask("frames", first)), 13)

    def test_needs_that_are_killed_in_the_queue_have_failed(self):
        job = self.submit(self.shot("b", 40, f"[ $1 -le 4 ] || {until_there_is('b.go')}"), "--retry", 0)
        self.await_counts(job, done=4, running=6, queued=30)
        self.assertGreaterEqual(self.status(job)["eta_seconds"], 0)
        queued = self.cluster.ask("frames", job, "--latest", "--state", "queued")[-1]
        self.cluster.must("kill", queued["pid"])
        self.await_counts(job, done=4, running=6, queued=29, failed=1)
        self.cluster.must("kill", "--job", job)
        self.cluster.vp("wait", job)
        self.assertEqual(self.counts(job), {"done": 4, "failed": 36})
        self.assertEqual(set(self.status(job)["unfinished"]) | self.pictures("b"), {f"b.{n}" for n in range(1, 41)})
        self.assertEqual(len(self.cluster.ask("frames", job)), 10)
        self.cluster.must("resume", job)
        self.await_counts(job, done=4, running=6, queued=30)
        self.cluster.must("kill", "--job", job)
        self.cluster.vp("wait", job)
        self.assertEqual(self.counts(job), {"done": 4, "failed": 36})

    def test_earlier_needs_count_until_the_latest_attempt_has_ended(self):
        script = f"[ $VP_ATTEMPT = 1 ] || {{ need true one; {until_there_is('c.go')}; exit; }}; need true one; need true two; need false"
        job = self.submit(script, "--retry", 0)
        self.cluster.vp("wait", job)
        second = int(self.cluster.must("resume", job))
        eventually(lambda: self.cluster.job(second)["done"] == 1, "the first need")
        self.assertEqual((self.counts(job), self.status(job)["unfinished"]), ({"done": 2, "failed": 1}, ["false"]))
        self.write("c.go", "")
        self.cluster.must("wait", job)
        self.assertEqual(self.counts(job), {"done": 1})

    def test_a_job_with_no_retry_is_resumed_with_its_input_and_its_mended_script(self):
        script = self.write("plain.sh", "read -r word; need -o j.exr sh -c 'echo >>j.exr'; echo first $word")
        job = int(self.cluster.must("run", "-d", "--input", "-", script, input="list\n"))
        self.cluster.must("wait", job)
        script.write_text(script.read_text().replace("first", "second"))
        self.cluster.must("resume", job)
        self.cluster.must("wait", job)
        self.assertEqual(self.cluster.must("logs", job), "first list\nsecond list\n")
        self.assertEqual((self.counts(job), (self.cluster.files / "j.exr").read_text()), ({"done": 1}, "\n"))

    def test_a_chunk_counts_once_and_is_found_by_any_of_its_frames(self):
        job = self.submit("need --each 1-10 --chunk 4 --name h --log 'h.{}.log' sh -c 'echo {first}-{last}; [ {first} = 1 ]'")
        self.cluster.vp("wait", job)
        self.assertEqual((self.counts(job), self.status(job)["unfinished"]), ({"done": 1, "failed": 2}, ["h.5", "h.9"]))
        self.assertRegex(self.cluster.must("status", job), r"(?m)^failed: +h\.5-10$")
        self.assertEqual(self.cluster.must("logs", job, "h.7"), "5-8\n")

    def test_a_larger_chunk_takes_the_place_of_earlier_ones(self):
        self.write("size", "2")
        job = self.submit(f"need --each 1-4 --chunk $(cat size) --name i test -e i.mended || exit; {until_there_is('i.go')}")
        self.cluster.vp("wait", job)
        self.write("size", "4")
        self.write("i.mended", "")
        second = int(self.cluster.must("resume", job))
        eventually(lambda: self.cluster.job(second)["done"] == 1, "the chunk")
        self.assertEqual(self.counts(job), {"done": 1})

    def test_needs_of_one_attempt_never_merge_and_inner_ones_do_not_count(self):
        job = self.submit("need --name x true; need --name x false; f() { need true; }; need f; need f; need --wrong")
        self.cluster.vp("wait", job)
        self.assertEqual([(row["name"], row["state"]) for row in self.cluster.ask("frames", job, "--latest")],
                         [("x", "done"), ("x~2", "failed"), (None, "done"), (None, "done"), (None, "failed")])

    def test_the_loss_of_the_scripts_node_hides_no_queued_need(self):
        job = self.submit("migrate 3; " + self.shot("d", 30, f"[ $1 -le 2 ] || {until_there_is('d.go')}"), "--retry", 0)
        self.await_counts(job, done=2, running=6, queued=22)
        self.cluster.admin("restart", 3)
        self.cluster.await_all_up()
        self.write("d.go", "")
        self.cluster.vp("wait", job)
        row = self.status(job)
        self.assertEqual((row["frames"], row["done"] + row["failed"]), (30, 30))
        self.assertEqual({f"d.{n}" for n in range(1, 31)} - set(row["unfinished"]), self.pictures("d"))

    def test_a_lost_scripts_queued_needs_stay_queued_until_its_next_attempt_comes_to_them(self):
        gate = f"if [ $VP_ATTEMPT = 1 ]; then migrate 3; {until_there_is('k.limited')}; else {until_there_is('k.go')}; fi"
        job = self.submit(f"{gate}; need --each 1-5 --name k true", "--retry", 1)
        self.cluster.must("limit", job, "--cores", 0)
        self.write("k.limited", "")
        self.await_counts(job, queued=5)
        self.cluster.admin("restart", 3)
        self.cluster.await_all_up()
        eventually(lambda: self.status(job)["latest"] != job, "the next attempt")
        self.assertEqual(self.counts(job), {"queued": 5})

    def test_a_power_cut_is_no_shorter_answer(self):
        job = self.submit(self.shot("e", 20, until_there_is("e.go")), "--retry", 0)
        self.await_counts(job, running=6, queued=14)
        self.cluster.admin("kill", "1-3")
        self.cluster.admin("restart", "1-3")
        self.cluster.await_all_up()
        self.cluster.vp("wait", job)
        self.assertRan(self.cluster.vp("status", job), 1, None, "may be short|missing")
        self.write("e.go", "")
        self.cluster.must("resume", job)
        self.cluster.must("wait", job)
        self.assertEqual((self.counts(job), len(self.pictures("e"))), ({"done": 20}, 20))

    def test_a_removed_list_of_needs_is_missed(self):
        job = self.submit(self.shot("f", 5, ":"), "--retry", 0)
        self.cluster.must("wait", job)
        second = int(self.cluster.must("resume", job))
        folder = self.cluster.folder / "history" / str(second)
        eventually(lambda: list(folder.glob("*.end")), "the job's end to be written")
        file, = folder.glob("*.needs")
        self.assertEqual([json.loads(line)["state"] for line in file.read_text().splitlines()], ["reused"] * 5)
        file.unlink()
        self.assertRan(self.cluster.vp("status", job), 1, None, "5 of its 5 needs are missing")

    def test_a_frames_log_is_found_by_its_name(self):
        body = f"echo began $1; [ $1 = 1 ] || {until_there_is('g.go')}; echo ended $1"
        job = self.submit("need --name quiet true; " + self.shot("g", 3, body), "--name", "logged")
        self.await_counts(job, done=2, running=2)
        self.assertEqual(self.cluster.must("logs", "logged", "g.1"), "began 1\nended 1\n")
        self.assertRan(self.cluster.vp("logs", job, "g"), 1, "", "means 3 needs")
        self.assertRan(self.cluster.vp("logs", job, "g.4"), 1, "", "no need named 'g.4'")
        self.assertRan(self.cluster.vp("logs", job, "g.3-1"), 1, "", "backwards")
        self.assertRan(self.cluster.vp("logs", job, "quiet"), 1, "", "no --log")
        running = self.cluster.ask("frames")
        self.assertEqual(sorted((row["job"], row["name"]) for row in running), [(job, "g.2"), (job, "g.3")])
        self.assertEqual(len(self.cluster.ask("frames", "--machine", running[0]["machine"])), 2)
        self.assertRan(self.cluster.vp("frames", "--machine", "elsewhere"), 1, "", "no machine is called 'elsewhere'")
        follower = self.start("logs", "-f", job, "g.2,50-60")
        self.assertEqual(follower.line(), "began 2")
        self.write("g.go", "")
        self.assertEqual(follower.finish(), (0, "ended 2\n"))


class Waits(ShotTest):
    up_options = (*ShotTest.up_options, "--devices", "3=gpu:1")

    def await_reason(self, job, text):
        eventually(lambda: text in (self.status(job)["waiting_for"] or ""), text)
        self.assertIn(text, self.cluster.job(job)["waiting_for"])

    def test_what_holds_a_queued_frame_back_is_named(self):
        self.cluster.must("count", "nuke", 1)
        licensed = self.submit("for i in 1 2; do need -r nuke=1 sleep 1000 & done; wait")
        self.await_reason(licensed, "nuke, of which 1 of 1 are held")
        self.cluster.must("kill", "--job", licensed)
        self.cluster.vp("wait", licensed)
        job = self.submit("for i in 1 2; do need -r gpu=1 sleep 1000 & done; wait")
        self.await_reason(job, "a machine with 1 core, gpu=1")
        self.cluster.must("limit", job, "--cores", 1)
        self.await_reason(job, "its limit of 1 cores")
        self.cluster.must("kill", "--job", job)
        rush = self.submit("for i in $(seq 9); do need sleep 1000 & done; wait", "--priority", 50)
        self.await_counts(rush, running=6, queued=3)
        self.assertEqual((self.status(rush)["waiting_for"], self.status(rush)["eta_seconds"]), (None, None))
        self.await_reason(self.submit("need true"), f"job {rush} holds, at priority 50")

    def test_tables_fit_a_terminal_and_keep_their_columns_in_a_pipe(self):
        long = "a-name-that-is-long-" * 4
        job = self.submit(f"for i in $(seq 7); do need --name {long}.$i sleep 1000 0 {'0 ' * 60}& done; wait", "--name", long)
        self.await_counts(job, running=6, queued=1)
        behind = self.submit("need true")
        self.await_reason(behind, "priority 0")
        for words in (["jobs"], ["frames"], ["frames", job], ["frames", job, "--latest"], ["ps"], ["nodes"], ["status", job],
                      ["usage", "--by", "job"]):
            with self.subTest(words):
                lines = self.terminal(VP, *map(str, words)).rest().splitlines()
                self.assertGreater(len(lines), 1)
                self.assertLessEqual(max(map(len, lines)), 100, lines)
        self.assertIn(f"waiting for room that job {job} holds", self.terminal(VP, "jobs").rest())
        self.assertEqual(self.cluster.must("jobs").split("\n")[0].lower().split(), list(self.cluster.job(job)))
        self.assertEqual(self.cluster.must("frames", job).split()[:2], ["PID", "NAME"])
        self.assertEqual(self.cluster.must("jobs", job, "-o", "name,job").split(), ["NAME", "JOB", long, str(job)])
        self.assertEqual(self.cluster.must("nodes", "-o", "node=", "-o", "state=").split(), "1 up 2 up 3 up".split())
        self.assertLessEqual(max(map(len, self.cluster.must("ps", "-o", "brief").splitlines())), 100)
        self.assertEqual(list(self.cluster.ask("jobs", job, "-o", "job")[0]), list(self.cluster.job(job)))
        self.assertRan(self.cluster.vp("jobs", "-o", "job,colour"), 2, "", "'colour' is none of: .* waiting_for")


class After(ShotTest):
    def assertQueued(self, job, reason=""):
        row = self.status(job)
        self.assertEqual((row["state"], self.cluster.job(row["latest"])["state"]), ("queued", "queued"))
        self.assertIn(reason, row["waiting_for"])

    def test_a_job_waits_for_success_and_a_resume_releases_it(self):
        sim = self.submit(f"{until_there_is('sim.go')}; need --name cache -o cache sh -c 'echo made >>cache'; [ -e sim.mended ]", "--name", "sim")
        render, told = self.submit("cat cache", "--after", "sim"), self.submit("echo told", "--after-any", sim)
        self.assertQueued(render, f"job {sim} to succeed")
        self.assertQueued(told, f"job {sim} to end")
        self.write("sim.go", "")
        self.cluster.must("wait", told)
        self.assertQueued(render)
        self.write("sim.mended", "")
        self.cluster.must("resume", "sim")
        self.cluster.must("wait", render)
        self.assertEqual((self.cluster.job(render)["status"], self.cluster.must("logs", render)), (0, "made\n"))

    def test_all_must_hold_at_once(self):
        one = self.submit(f"[ ! -e one.again ] || {until_there_is('one.go')}; echo one >>order")
        self.cluster.must("wait", one)
        two = self.submit(f"{until_there_is('two.go')}; echo two >>order")
        last, witness = self.submit("echo last >>order", "--after", one, "--after", two), self.submit("sleep 2", "--after", two)
        self.write("one.again", "")
        self.cluster.must("resume", one)
        self.write("two.go", "")
        self.cluster.must("wait", witness)
        self.write("one.go", "")
        self.cluster.must("wait", last)
        self.assertEqual((self.cluster.files / "order").read_text().split(), ["one", "two", "one", "last"])

    def test_a_queued_job_outlasts_a_drain_and_a_power_cut_unless_it_is_killed(self):
        first = self.submit(until_there_is("first.go"), "--retry", 1)
        script = self.write("second.sh", "wc -c\n" + "# Too long for the job's record.\n" * 500)
        met = self.submit("true")
        second = int(self.cluster.must("run", "-d", "--after", first, "--after", met, "--input", "-", script, input="x" * 300_000))
        killed = self.submit("echo ran", "--after", first)
        script.write_text("echo edited")
        node = self.cluster.process(second)["node"]
        self.cluster.must("drain", node)
        self.cluster.must("undrain", node)
        self.cluster.must("kill", "--job", killed)
        self.assertRan(self.cluster.vp("wait", killed), 143)
        for _ in range(2):
            lost = self.status(second)["latest"]
            self.cluster.admin("kill", "1-3")
            self.cluster.admin("restart", "1-3")
            self.cluster.await_all_up()
            eventually(lambda: self.cluster.ask("limit", second)[0]["job"] != lost, "its successor")
            self.assertQueued(second, f"job {first} to succeed, and job {met}")
            self.cluster.vp("resume", first)
        self.write("first.go", "")
        self.cluster.vp("resume", first)
        self.cluster.must("wait", second)
        self.assertEqual((self.cluster.must("logs", second), self.status(killed)["latest"]), ("300000\n", killed))

    def test_what_cannot_be_waited_for_starts_nothing(self):
        before = len(self.cluster.ask("jobs"))
        self.assertRan(self.cluster.vp("run", "-d", "--after", "nobody", "true"), 1, "", "nobody: no job has that name")
        self.assertRan(self.cluster.vp("run", "-d", "--after-any", 5000000, "true"), 1, "", "5000000: no such job")
        self.assertRan(self.cluster.vp("run", "--after", 5000000, "true"), 2, "", "--detach")
        self.assertEqual(len(self.cluster.ask("jobs")), before)


class Keeping(ShotTest):
    def test_a_record_and_its_receipts_last_for_keep_jobs(self):
        for config in self.cluster.folder.rglob("node-*.toml"):
            text = config.read_text()
            config.write_text(f'keep_jobs = "8s"\n{text}')
        for wrong in ('"soon"', '"0s"', '"4000000000w"', "14"):
            bad = self.write("bad.toml", f"keep_jobs = {wrong}\n{text}")
            done = subprocess.run([VPD, "--config", bad], capture_output=True, text=True, timeout=60)
            self.assertTrue(done.returncode != 0 and "keep_jobs" in done.stderr, done.stderr)
        self.cluster.admin("restart", "1-3")
        self.cluster.await_all_up()
        failed = self.submit("need -o kept sh -c 'echo $VP_CHECKPOINT >kept'; exit 1")
        waiter = self.submit("echo ran >waiter.ran", "--after", failed)
        self.assertRan(self.cluster.vp("wait", failed), 1)
        receipts = Path((self.cluster.files / "kept").read_text().split("/.vp-checkpoint")[0])
        self.assertTrue(receipts.name.startswith(".vp-receipts") and receipts.exists(), receipts)
        later = self.submit("exit 1")
        self.assertRan(self.cluster.vp("wait", later), 1)
        eventually(lambda: "no such job" in self.cluster.vp("wait", later).stderr, "a later record to expire")
        kept = self.cluster.vp("wait", failed)  # It is kept while a job waits for it.
        self.assertRan(kept, 1)
        self.assertNotIn("no such job", kept.stderr)
        self.assertTrue(receipts.exists())
        self.cluster.must("kill", "--job", waiter)
        eventually(lambda: "no such job" in self.cluster.vp("wait", failed).stderr, "the record to expire")
        self.assertRan(self.cluster.vp("resume", failed), 1, "", "no such job")
        self.assertFalse((self.cluster.files / "waiter.ran").exists())
        eventually(lambda: not receipts.exists(), "the receipts to go")


@needs_root
class Users(ShotTest):
    def test_a_name_means_your_latest_job_or_else_the_only_one(self):
        vp = self.cluster.vp
        self.assertRan(vp("wait", "n"), 1, "", "n: no job has that name")
        older = self.submit("exit 3", "--name", "n", "--retry", 0, user=ALICE)
        self.assertRan(vp("wait", "n", user=BOB), 3)
        self.cluster.must("resume", "n", user=ALICE)
        self.assertRan(vp("wait", "n", user=BOB), 3)
        alices, bobs = self.submit("sleep 1000", "--name", "n", user=ALICE), self.submit("sleep 1000", "--name", "n", user=BOB)
        for words in (["jobs"], ["status"], ["priority"], ["limit"], ["ps", "--job"]):
            self.assertEqual([self.cluster.ask(*words, "n", user=user)[0]["job"] for user in (ALICE, BOB)], [alices, bobs])
        self.assertRan(vp("jobs", "n", user=CAROL), 1, "", f"3 jobs of other users .*{bobs}, {alices}")
        twin = self.submit("sleep 1000", "--name", "n", user=BOB)
        self.assertRan(vp("kill", "--job", "n", user=BOB), 1, "", f"2 unfinished jobs of yours .*{twin}, {bobs}")
        self.cluster.must("kill", "--job", "n", user=ALICE)
        self.assertRan(vp("wait", "n", user=ALICE), 143)
        self.assertEqual([self.cluster.job(job)["state"] for job in (bobs, twin)], ["running"] * 2)
        self.submit("exit 4", "--name", older, user=ALICE)
        self.assertRan(vp("wait", older, user=ALICE), 3)

    def test_what_an_operator_has_lowered_stays_lowered(self):
        job = self.submit(until_there_is("lowered"), "--retry", 0, user=ALICE)
        self.cluster.must("limit", job, "--cores", 2, user=ALICE)
        self.cluster.must("limit", job, "--cores", 8)
        self.cluster.must("limit", job, "--cores", "none", user=ALICE)
        self.cluster.must("limit", job, "--cores", 4, "--memory", "1G")
        self.cluster.must("priority", job, -10)
        self.write("lowered", "")
        self.cluster.must("wait", job)
        self.cluster.must("resume", job, user=ALICE)
        self.cluster.must("wait", job)
        for words in (["limit", job, "--cores", 5], ["limit", job, "--cores", "none"], ["limit", job, "--memory", "2G"], ["priority", job, 0]):
            self.assertRan(self.cluster.vp(*words, user=ALICE), 1, "", "an operator has lowered")
        for cores in (1, 4):
            self.assertEqual(self.cluster.ask("limit", job, "--cores", cores, user=ALICE)[0]["cores_limit"], cores)
        self.cluster.must("limit", job, "--cores", "none")
        self.assertEqual(self.cluster.ask("limit", job, "--cores", 99, user=ALICE)[0]["cores_limit"], 99)
