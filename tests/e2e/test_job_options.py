"""vp run --name and --retry, and machines' names in the place of nodes' numbers."""
import signal

from faults import HOME, VICTIM, FaultTest, go_to
from harness import eventually
from rig import RigTest, address

# The first attempt leaves a child behind on another node, which must not hold the second up.
FRAGILE = f"""echo attempt $VP_ATTEMPT; [ $VP_ATTEMPT = 1 ] || exit 7
{go_to(HOME)}; {{ {go_to(HOME)}; sleep 1000; }} & {go_to(VICTIM)}; echo up; sleep 1000"""


class Retries(FaultTest):
    def test_a_name_is_listed_and_bounded(self):
        job = int(self.cluster.must("run", "--name", "shot 10, v2", "-c", "echo $$"))
        self.assertEqual(self.cluster.job(job)["name"], "shot 10, v2")
        self.assertRan(self.cluster.vp("run", "--name", "x" * 101, "-c", ":"), 2, "", "100 bytes")

    def test_a_job_in_the_foreground_is_run_again_though_its_client_was_on_that_node(self):
        client = self.start("run", "--retry", 1, "--place", "here", "-c", FRAGILE, node=VICTIM)
        client.expect("attempt 1\nup\n")
        self.crash(VICTIM)
        self.assertEqual(client.finish(), (7, "attempt 2\n"))

    def test_no_attempt_follows_a_ctrl_c(self):
        client = self.start("run", "--retry", 1, "--place", "here", "-c", FRAGILE, node=HOME)
        client.expect("attempt 1\nup\n")
        self.pause(VICTIM)
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (137, ""))

    def test_a_detached_job_is_run_again_and_wait_and_logs_follow_it(self):
        job = int(self.cluster.must("run", "--detach", "--retry", 1, "--name", "again", "--place", "here", "-c", FRAGILE, node=HOME))
        follower = self.start("logs", "-f", job, node=HOME)
        follower.expect("attempt 1\nup\n")
        self.crash(VICTIM)
        self.assertRan(self.cluster.vp("wait", job), 7, "", f"attempt 2: node failure killed the first process of job {job}")
        self.assertEqual(follower.finish(), (0, "attempt 2\n"))
        self.assertEqual(sorted(row["status"] for row in self.cluster.ask("jobs") if row["name"] == "again"), [7, 137])


class MachineNames(RigTest):
    machines, rig_options = 3, {"nodes_each": 2}
    plan_options = ("--tag", f"1,{address(3)}=gpu")

    def test_a_plan_takes_names(self):
        self.assertEqual([row["tags"] for row in self.rig.ask("nodes")], ["gpu", "", "", "", "gpu", "gpu"])
        folder = self.rig.plain / "plan"
        plan = ("cluster", "plan", folder, *map(address, (1, 2, 3)), "--nodes-each", 2, "--no-work")
        self.assertRan(self.rig.vp(*plan, "nowhere"), 1, "", "--no-work: 'nowhere' is not .* a machine's name")
        self.rig.must(*plan, address(2))
        idle = [path.stem for path in folder.glob("*/private/node-*.toml") if "takes_work = false" in path.read_text()]
        self.assertEqual(sorted(idle), ["node-3", "node-4"])

    def test_a_name_serves_wherever_a_number_does(self):
        client = self.job(f"migrate {address(3)}; whereami; read line", "--place", "here", node=1)
        self.assertIn(client.line(), ("5", "6"))
        self.rig.must("migrate", client.job, address(2))
        self.assertIn(self.rig.process(client.job)["node"], (3, 4))
        self.assertIn(self.rig.must("run", "-c", "whereami", env={"VP_NODE": address(2)}), ("3\n", "4\n"))

        def draining():
            return [row["node"] for row in self.rig.ask("nodes") if row["state"] == "draining"]
        self.rig.must("drain", address(2))
        self.assertEqual(draining(), [3, 4])
        self.assertNotIn(self.rig.process(client.job)["node"], (3, 4))
        self.rig.must("undrain", address(2))
        eventually(lambda: not draining(), "the nodes to open")

    def test_an_unknown_name_is_refused(self):
        for words in (("drain", "198.18.0"), ("migrate", 5000000, "nowhere")):
            self.assertRan(self.rig.vp(*words), 2, "", "no machine is called")
        self.assertRan(self.rig.vp("run", "-c", "migrate nowhere"), 1, "", "node")
