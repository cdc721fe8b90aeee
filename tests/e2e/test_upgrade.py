"""From one build of the daemon to the next, as docs/operations.md says. CMakeLists.txt makes the other builds."""
import signal

from harness import VPD, eventually
from installed import InstalledFarm

# Each line of input starts a real program on the node that it names. The real sleeps must last through every move.
JOB = """i=0; while [ $i -lt 12 ]; do sleep 1000 & pids="$pids $!"; /bin/sleep 1000 & pids="$pids $!"; i=$((i + 1)); done
echo ready
while read node; do (migrate $node && /bin/echo "ran on $(whereami)"); done
kill $pids; for pid in $pids; do wait $pid; echo $?; done"""


class Upgrade(InstalledFarm):
    def start_job(self):
        self.job = self.first.start("run", "-c", JOB)
        self.addCleanup(self.job.close)
        self.job.expect("ready\n")

    def assert_runs_programs(self, node):
        self.job.send(f"{node}\n")
        self.assertEqual(self.job.line(), f"ran on {node}")

    def assert_job_unharmed(self):
        self.job.process.stdin.close()
        self.assertEqual(self.job.finish(), (0, "143\n" * 24))

    def test_each_machine_gets_the_next_build_under_a_running_job(self):
        self.start_job()
        for node, machine in enumerate(self.first_three, 1):
            machine.install(f"{VPD}-compatible")
            self.assertEqual(machine.must("run", "--place", "here", "/bin/echo", "old daemon"), "old daemon\n")
            self.assertNotIn("vpd next", machine.log())
            machine.must("drain", node)
            machine.stop_service("vpd")
            machine.start_service("vpd")
            machine.await_up(3)
            self.assertIn("vpd next", machine.log())
            for other in (1, 2, 3):
                self.assert_runs_programs(other)
        self.assert_job_unharmed()

    def test_a_build_that_cannot_join_says_so_and_harms_nothing(self):
        """The node is a coordinator on record, and so would take its place back without asking the others."""
        last = self.first_three[2]
        last.stop_service("vpd", signal.SIGKILL)
        last.install(f"{VPD}-incompatible")
        last.start_service("vpd")
        eventually(lambda: "cannot join: the cluster speaks protocol" in last.log(), "the complaint")
        eventually(lambda: self.first.ask("nodes")[2]["state"] == "down", "the old daemon's death")
        self.start_job()
        self.assert_runs_programs(2)
        self.assertNotIn("joined", last.log().partition("vpd next")[2])

        last.stop_service("vpd")
        last.install(VPD)
        last.start_service("vpd")
        last.await_up(3)
        self.assert_runs_programs(3)
        self.assert_job_unharmed()

    def test_a_farm_that_is_stopped_as_a_whole_takes_a_new_protocol_and_keeps_its_jobs_records(self):
        job = int(self.first.vp("run", "-c", "echo $$; exit 7").stdout)
        for machine in self.first_three:
            machine.stop_service("vpd", signal.SIGKILL)
            machine.install(f"{VPD}-incompatible")
        for machine in self.first_three:
            machine.start_service("vpd")
        eventually(lambda: all("joined" in machine.log().partition("vpd next")[2] for machine in self.first_three), "all to join")
        self.assertEqual(self.first.vp("wait", job).returncode, 7)
