"""Priorities, limits, accounts and mock GPUs on a real cluster."""
import subprocess

from harness import VPD, ClusterTest, eventually, needs_root

ALICE, BOB = 61001, 61002
GIB = 1 << 30


class Steering(ClusterTest):
    nodes, up_options = 3, ("--cores", 2, "--memory", "4G", "--devices", "2-3=gpu:2")

    def setUp(self):
        self.cluster.await_all_up()
        eventually(lambda: self.column("cores_held", "nodes") == [0] * self.nodes, "earlier tests' room to come free")

    def column(self, name, *listing):
        return [row[name] for row in self.cluster.ask(*listing)]

    def await_queued(self, job, count):
        eventually(lambda: self.column("state", "ps", "--job", job).count("queued") == count, f"{count} queued frames")

    def settings(self, job):
        row = self.cluster.job(job)
        return row["account"], row["priority"], row["cores_limit"], row["memory_limit"]

    def test_a_queued_job_that_is_raised_above_zero_evicts_one_frame(self):
        night = self.job("for i in 1 2 3 4 5 6; do need --evict TERM:5 /bin/sh -c 'echo $VP_ATTEMPT; exec sleep 1000' & done; wait")
        self.assertEqual([night.line() for _ in range(6)], ["1"] * 6)
        rush = self.job("need echo rushed", "--priority", "-3")
        self.await_queued(rush.job, 1)
        self.assertEqual(self.column("priority", "priority", rush.job), [-3])
        self.assertEqual(self.column("priority", "priority", rush.job, "-100"), [-100])
        self.cluster.must("priority", rush.job, 50)
        self.assertEqual(rush.finish(), (0, "rushed\n"))
        self.assertEqual(night.line(), "2")

    def test_settings_outlast_a_restart_of_the_farm_and_pass_through_resume(self):
        self.cluster.must("share", "lasting", 7)
        self.addCleanup(self.cluster.must, "share", "lasting", "--remove")
        script = "until [ -e go ]; do sleep 0.05; done; for i in 1 2 3; do need -m 1G sleep 1000 & done; wait"
        first = int(self.cluster.must("run", "-d", "--retry", 1, "--account", "lasting", "--priority", 20, "-c", script))
        self.cluster.must("limit", first, "--cores", 0, "--memory", "3G")
        self.write("go", "")
        eventually(lambda: "limit of 0 cores" in (self.cluster.job(first)["waiting_for"] or ""), "the job to say why it waits")
        self.cluster.admin("kill", "1-3")
        self.cluster.admin("restart", "1-3")
        self.cluster.await_all_up()
        second = eventually(lambda: (job := self.column("job", "limit", first)[0]) != first and job, "the next attempt")
        self.addCleanup(self.cluster.vp, "kill", "-s", "KILL", "--job", second)
        self.await_queued(second, 3)
        self.assertEqual(self.settings(second), ("lasting", 20, 0, 3 * GIB))
        self.cluster.must("limit", first, "--cores", 2)
        self.await_queued(second, 1)
        self.assertEqual(self.cluster.ask("share", "lasting"), [
            {"name": "lasting", "weight": 7, "group": None, "cores_held": 2, "memory_held": 6 * GIB, "jobs_waiting": 1}])
        self.cluster.must("kill", "-s", "KILL", "--job", second)
        self.cluster.vp("wait", second)
        self.cluster.must("limit", second, "--memory", "none")
        third = int(self.cluster.must("resume", second))
        self.addCleanup(self.cluster.vp, "kill", "-s", "KILL", "--job", third)
        self.assertEqual(self.settings(third), ("lasting", 20, 2, None))

    def test_settings_pass_to_the_next_attempt_of_a_job_in_the_foreground(self):
        client = self.job("migrate 3; echo there; sleep 1000", "--retry", 1, "--priority", 5, node=1)
        self.assertEqual(client.line(), "there")
        self.cluster.must("limit", client.job, "--cores", 3)
        self.cluster.admin("restart", 3)
        second = int(client.line())
        self.addCleanup(self.cluster.vp, "kill", "-s", "KILL", "--job", second)
        self.assertEqual(self.settings(second), ("default", 5, 3, None))

    @needs_root
    def test_who_may_do_what(self):
        vp = self.cluster.vp
        self.cluster.must("share", "show", 60, "--group", ALICE)
        self.assertEqual(self.column("group", "share", "show", 40), [str(ALICE)])
        self.assertRan(vp("share", "show", 99, user=ALICE), 1, "", "only root")
        self.assertRan(vp("run", "--account", "show", "-c", "echo ran", user=BOB), 1, "", "only members of group")
        self.assertRan(vp("run", "--priority", 1, "-c", "echo ran", user=ALICE), 1, "", "only operators")
        job = self.job("read line", "--account", "show", user=ALICE).job
        self.assertRan(vp("priority", job, 1, user=ALICE), 1, "", "only operators")
        self.assertRan(vp("limit", job, "--cores", 0, user=BOB), 1, "", "not permitted")
        self.cluster.must("priority", job, -1, user=ALICE)
        self.assertEqual(self.settings(job), ("show", -1, None, None))
        self.cluster.must("share", "show", 40, "--no-group")
        self.assertRan(vp("run", "--account", "show", "-c", "need echo ran", user=BOB), 0, "ran\n")
        self.cluster.must("share", "show", "--remove")
        self.assertRan(vp("run", "--account", "show", "-c", "echo ran"), 1, "", "no account 'show'")
        self.assertEqual(self.column("name", "share"), ["default"])

    def test_bad_input_is_refused_and_changes_nothing(self):
        job = self.job("read line").job
        for words in (("priority", job, 101), ("priority", job, "0x10"), ("limit", job, "--cores", -1), ("limit", job, "--memory", "much"),
                      ("share", "a b", 1), ("share", "a", 0), ("share", "a", "60%"), ("share", "a", 1, "--group", "no such group"),
                      ("run", "--priority", "high", "true"), ("cluster", "up", "--devices", "1=gpu"), ("cluster", "up", "--devices", "1=node:1")):
            self.assertRan(self.cluster.vp(*words), 2, "")
        self.assertRan(self.cluster.vp("limit", job, "--cores", 1, "--memory", "5G"), 1, "", "no node has 5GiB")
        self.assertRan(self.cluster.vp("limit", job, "--memory", 16), 1, "", "give a unit")
        self.assertRan(self.cluster.vp("priority", job + 1000, 0), 1, "", "no such job")
        self.assertEqual(self.settings(job), ("default", 0, None, None))
        config = next(self.cluster.folder.rglob("node-1.toml")).read_text()
        for setting, complaint in (('devices.gpu = ["0", "0"]', "named twice"), ('devices.gpu = ["0,1"]', "not one device's name"),
                                   ("devices.gpu = 2", "must be a list"), ('devices.GPU = ["0"]', "small letters")):
            done = subprocess.run([VPD, "--config", self.write("bad.toml", f"{setting}\n{config}")], capture_output=True, text=True, timeout=60)
            self.assertNotEqual(done.returncode, 0)
            self.assertIn(complaint, done.stderr)

    def test_real_programs_get_a_gpu_each_and_stay_with_it(self):
        frame = "/bin/sh -c 'echo $$ $VP_GPU $CUDA_VISIBLE_DEVICES; exec sleep 1000'"
        client = self.job(f"for i in 1 2 3 4 5; do env need -r gpu=1 {frame} & done; wait")

        def next_frame():
            pid, *names = client.line().split()
            return (self.cluster.process(pid)["node"], *names), pid
        frames = dict(next_frame() for _ in range(4))
        self.assertEqual(sorted(frames), [(2, "0", "0"), (2, "1", "1"), (3, "0", "0"), (3, "1", "1")])
        self.assertEqual(self.column("devices", "nodes"), ["", "gpu:2", "gpu:2"])
        self.assertEqual(self.column("devices_held", "nodes"), ["", "gpu:2", "gpu:2"])
        self.assertRan(self.cluster.vp("migrate", "--force", frames[3, "1", "1"], 1), 1, "", "holds its node's gpu 1")
        self.cluster.must("kill", frames[3, "1", "1"])
        self.assertEqual(next_frame()[0], (3, "1", "1"))
