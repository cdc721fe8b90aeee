"""Jobs that must not depend on the node that was asked for them: detached ones, and those of a node that takes no work."""
import os

from faults import HOME, VICTIM, FaultTest
from harness import ClusterTest, eventually, needs_root
from rig import RigTest

AWAIT_END = "until [ -e end-$$ ]; do sleep 0.05; done"


class Output(ClusterTest):
    def detach(self, *words):
        return int(self.cluster.must("run", "--detach", *words))

    def test_both_streams_go_to_a_file_named_after_the_job(self):
        job = self.detach("-c", 'echo "$0 $1 $$"; /bin/echo real >&2 & wait; exit 3', "name", "two words")
        self.assertRan(self.cluster.vp("wait", job), 3, "")
        path = self.cluster.files / f"vp-{job}.out"
        self.assertEqual(path.read_text(), f"name two words {job}\nreal\n")
        self.assertEqual(self.cluster.job(job)["output"], str(path))
        self.assertRan(self.cluster.vp("logs", job), 0, path.read_text())

    def test_a_named_file_is_emptied_first_and_can_be_followed_to_the_end(self):
        self.write("shot log", "old\n")
        job = self.detach("--output", "shot log", "-c", f"echo first; {AWAIT_END}; echo last")
        follower = self.start("logs", "-f", job)
        self.assertEqual(follower.line(), "first")
        self.write(f"end-{job}", "")
        self.assertEqual(follower.finish(), (0, "last\n"))

    def test_output_that_could_not_be_kept_starts_no_job(self):
        before = len(self.cluster.ask("jobs"))
        self.assertRan(self.cluster.vp("run", "-d", "-o", "missing/log", "-c", ":"), 1, "", "cannot write .*missing/log")
        self.assertRan(self.cluster.vp("run", "--output", "log", "-c", ":"), 2, "", "--detach")
        self.assertEqual(len(self.cluster.ask("jobs")), before)

    def test_a_job_without_a_log_says_why(self):
        self.assertRan(self.cluster.vp("logs", self.cluster.must("run", "-c", "echo $$").strip()), 1, "", "--detach")
        job = self.detach("-c", "echo gone")
        self.cluster.must("wait", job)
        (self.cluster.files / f"vp-{job}.out").unlink()
        self.assertRan(self.cluster.vp("logs", job), 1, "", "removed")

    @needs_root
    def test_a_log_is_read_with_the_readers_own_rights(self):
        job = self.detach("-c", "echo secret")
        self.cluster.must("wait", job)
        os.chmod(self.cluster.files / f"vp-{job}.out", 0o600)
        self.assertRan(self.cluster.vp("logs", job, user=1234), 1, "", "Permission denied")


class StartingNode(FaultTest):
    def test_detached_jobs_outlive_it_though_it_dies_at_once(self):
        script = f"echo begun; {AWAIT_END}; echo done"
        jobs = [int(self.cluster.must("run", "--detach", "-c", script, node=VICTIM)) for _ in range(4)]
        self.crash(VICTIM)
        for job in jobs:
            self.write(f"end-{job}", "")
            self.assertRan(self.cluster.vp("wait", job, node=HOME), 0, "", r"\A\Z")
            self.assertRan(self.cluster.vp("logs", job, node=HOME), 0, "begun\ndone\n")


class Workstation(RigTest):
    """Machine 5 is an artist's, and its node takes no work."""
    machines, plan_options, rig_options = 5, ("--no-work", "5"), {"nfs": True, "settings": "root_squash = false"}

    def test_it_is_listed_and_serves_clients_but_is_given_nothing(self):
        self.assertEqual([row["node"] for row in self.rig.ask("nodes") if row["role"] == "no-work"], [5])

        def nodes_used(place, children):
            script = f"whereami; while [ $((i += 1)) -le {children} ]; do whereami & done; wait"
            return set(self.rig.must("run", "--place", place, "-c", script, node=5).split())
        self.assertEqual(nodes_used("auto", 12), set("1234"))
        self.assertEqual(nodes_used("random", 100), set("1234"))  # Twelve would miss a node once in forty runs.
        self.assertNotIn("5", nodes_used("here", 12))
        self.assertRan(self.rig.vp("run", "-c", "migrate 5", node=1), 1, "", "takes no work")

    def test_it_can_be_switched_off_under_a_detached_job(self):
        script = f"for i in 1 2 3 4 5 6 7 8; do {{ {AWAIT_END}; echo frame; }} & done; echo begun; wait"
        job = int(self.rig.on(5).must("run", "--detach", "-c", script))
        eventually(lambda: len({row["node"] for row in self.rig.ask("ps", "--job", job)}) > 2, "the job to spread")
        self.power_off(5)
        self.rig.on(1).sh(f": >end-{job}")
        self.assertRan(self.rig.on(1).vp("logs", "-f", job), 0, "begun\n" + "frame\n" * 8)
        self.assertRan(self.rig.on(1).vp("wait", job), 0, "", r"\A\Z")

    def test_a_programs_lines_can_be_followed_while_it_keeps_its_log_open(self):
        job = int(self.rig.on(5).must("run", "--detach", "/usr/bin/python3", "-uc", "import time; print(1); time.sleep(1000)"))
        self.addCleanup(self.rig.vp, "kill", "-s", "KILL", "--job", job)
        follower = self.rig.on(5).start("logs", "-f", job)
        self.addCleanup(follower.close)
        self.assertEqual(follower.line(), "1")

    def test_a_job_that_is_tied_to_it_is_turned_back_with_the_reason(self):
        self.rig.on(5).sh("mkdir -p /run/own; echo data >/run/own/input")
        said = "takes no work, and the job cannot leave it: .*/run/own"
        for detach, status in (((), 126), (("--detach",), 1)):
            self.assertRan(self.rig.vp("run", *detach, "-c", "echo ran", node=5, env={"PWD": "/run/own"}), status, "", said)
            self.assertRan(self.rig.vp("run", *detach, "cat", "/run/own/input", node=5), status, "", said)

    def test_a_detached_job_that_is_tied_to_a_working_machine_stays_and_says_so(self):
        self.rig.on(2).sh("mkdir -p /run/own; echo data >/run/own/input")
        for words, env in ((("cat", "input"), {"PWD": "/run/own"}), (("cat", "/run/own/input"), {}),
                           (("--output", "/run/own/log", "echo", "data"), {})):
            started = self.rig.vp("run", "--detach", *words, node=2, env=env)
            self.assertRan(started, 0, stderr="depends on this machine, since .*/run/own")
            self.assertRan(self.rig.vp("logs", "-f", int(started.stdout), node=2), 0, "data\n")


class StalledServer(RigTest):
    machines, rig_options = 1, {"nfs": True, "nodes_each": 3}

    def test_a_slow_ctrl_c_names_the_file_system(self):
        script = f"trap '' INT; echo up; read go; : <{self.rig.files}/scene"
        terminal = self.rig.terminal("sh", "-c", f"cd {self.rig.plain}; exec vp run --grace 1000 -c \"{script}\"")
        self.addCleanup(terminal.close)
        terminal.expect("up\n")
        self.rig.stall()
        terminal.type("\n")
        eventually(lambda: any(job["waiting_for"] for job in self.rig.ask("jobs")), "the stall")
        terminal.type("\x03")
        terminal.expect("waiting for the file system, for .*/scene on node")
