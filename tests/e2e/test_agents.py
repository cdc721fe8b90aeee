"""Users' work is done by their jobs' agents, so that what befalls one job's files is no trouble of another's."""
import os
import re
import resource
import signal
import subprocess
from pathlib import Path

from harness import RETRYABLE, VP, ClusterTest, eventually, needs_root
from rig import RigTest

ALICE, BOB = 61001, 61002


def descendants(pid):
    """Their names, by PID."""
    found = {}
    try:
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child in map(int, (task / "children").read_text().split()):
                found |= {child: Path(f"/proc/{child}/comm").read_text().strip(), **descendants(child)}
    except (FileNotFoundError, ProcessLookupError):
        return descendants(pid) if Path(f"/proc/{pid}").exists() else {}
    return found


def status_of(pid):
    return {key: value.split() for key, value in
            (line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())}


class OnNode:
    """For a test whose trouble is on node 3."""

    def daemon(self):
        return next(row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] == 3)

    def named(self, name):
        daemon = self.daemon()
        return eventually(lambda: [pid for pid, found in descendants(daemon).items() if found == name], name)

    def await_idle(self):
        daemon = self.daemon()
        eventually(lambda: "vpd-spawner" not in descendants(daemon).values(), "the spawner to end")

    def bystander(self, directory):
        """Returns a function that checks that another user's job, old or new, is none the worse."""
        where = {"user": BOB, "env": {"PWD": str(directory)}, "node": 1}
        old = self.job("exec 3<&0; { migrate 3; echo ready; read line <&3; } & wait $!; echo $WAIT_REASON", **where)
        old.expect("ready\n")
        (directory / "plain").write_text("text\n")

        def check():
            new = self.cluster.vp("run", "-c", 'migrate 3 && read -r line <plain && /bin/echo "$line"', **where)
            self.assertRan(new, 0, "text\n")
            old.send("\n")
            self.assertEqual(old.finish(), (0, "exited\n"))
        return check


@needs_root
class Agents(OnNode, ClusterTest):
    def busy_agent(self, user=ALICE):
        """A job that keeps asking about a file on node 3, and the PID of its agent there."""
        self.await_idle()
        client = self.job("migrate 3; echo ready; while [ -e / ]; do :; done; echo wrong", user=user, node=1)
        client.expect("ready\n")
        return client, self.named("vpd-agent")[0]

    def test_a_job_that_uses_no_file_needs_no_process(self):
        self.await_idle()
        client = self.job("migrate 3; echo text >/dev/null; sleep 0.1; echo ready; read line", node=1)
        client.expect("ready\n")
        self.assertNotIn("vpd-spawner", descendants(self.daemon()).values())

    def test_an_agent_is_wholly_its_users_and_is_killed_before_the_daemon(self):
        _, agent = self.busy_agent()
        eventually(lambda: status_of(agent)["NoNewPrivs"] == ["1"], "the agent to become its user")
        status = status_of(agent)
        self.assertEqual((status["Uid"], status["Gid"], status["Groups"]), ([str(ALICE)] * 4, [str(ALICE)] * 4, []))
        self.assertEqual({int(status[name][0], 16) for name in ("CapInh", "CapPrm", "CapEff", "CapAmb")}, {0})
        agents, daemons = (int(Path(f"/proc/{pid}/oom_score_adj").read_text()) for pid in (agent, self.daemon()))
        self.assertEqual(agents, min(daemons + 1000, 1000))
        most = re.search(r"Max processes +\d+ +(\d+)", Path(f"/proc/{agent}/limits").read_text())[1]
        self.assertLessEqual(int(most), int(Path("/proc/sys/kernel/pid_max").read_text()) // 2)

    def test_a_killed_agent_or_spawner_gives_no_wrong_answer_and_harms_no_other_job(self):
        for victim in ("vpd-agent", "vpd-spawner"):
            with self.subTest(victim):
                check = self.bystander(self.cluster.files)
                client, _ = self.busy_agent()

                def has_failed():  # An agent that is killed between two calls is simply replaced.
                    for pid, name in descendants(daemon).items():
                        if name == victim:
                            os.kill(pid, signal.SIGKILL)
                    return client.process.poll() is not None
                daemon = self.daemon()
                eventually(has_failed, "a call to fail")
                self.assertEqual(client.finish(), (RETRYABLE, ""))
                self.assertRegex(str(self.cluster.job(client.job)["notices"]), "agent.*killed")
                check()

    def test_the_callers_niceness_and_limits_reach_programs_on_other_nodes(self):
        def confine():
            os.setpriority(os.PRIO_PROCESS, 0, 19)
            resource.setrlimit(resource.RLIMIT_NOFILE, (77, 99))
            resource.setrlimit(resource.RLIMIT_CPU, (1234, 1234))
        script = "{ migrate 3; ulimit -n; nice; dash -c 'ulimit -Sn; ulimit -Hn; ulimit -t'; ulimit -n 100; } & wait $!"
        done = self.cluster.vp("run", "-c", script, user=ALICE, node=1, preexec_fn=confine)
        self.assertRan(done, 2, "77\n19\n77\n99\n1234\n", "not permitted")

    def test_root_without_capabilities_gains_none(self):
        for confinement in (["setpriv", "--bounding-set=-all", "--inh-caps=-all"], ["unshare", "--map-root-user"]):
            with self.subTest(confinement):
                if subprocess.run([*confinement, "true"], capture_output=True).returncode != 0:
                    self.skipTest("not allowed here")
                done = subprocess.run([*confinement, VP, "run", "-c", "echo ran"], env=self.cluster.environment(),
                                      capture_output=True, text=True)
                self.assertRan(done, 1, "", "lacks some of root's capabilities")


@needs_root
class Shortage(OnNode, ClusterTest):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        config = next(cls.cluster.folder.rglob("node-3.toml"))
        config.write_text("user_processes = 16\n" + config.read_text())
        cls.cluster.admin("restart", 3)
        cls.cluster.await_all_up()

    def test_a_user_who_is_out_of_processes_is_told_so_and_never_that_a_file_is_missing(self):
        user = 70000 + os.getpid() % 30000  # The limit counts all of this user's processes on the machine.
        self.write("frame.1", "one\n")
        self.await_idle()
        hogs = [subprocess.Popen(["sleep", "1000"], user=user) for _ in range(16)]
        for hog in hogs:
            self.addCleanup(hog.wait)
            self.addCleanup(hog.kill)
        for question in ("[ -e frame.1 ]", "if [ -r frame.1 ]; then :; fi", "set -- frame.*", "cd /", "command -v ls",
                         "ls", ": ~root", "[ frame.1 -nt / ]", ". ./frame.1"):
            with self.subTest(question):
                done = self.cluster.vp("run", "-c", f"migrate 3; {question}; echo went on", user=user, node=1)
                self.assertRan(done, RETRYABLE, "", "out of processes")
        self.assertRan(self.cluster.vp("run", "-c", "migrate 3; echo frame.*", user=BOB, node=1), 0, "frame.1\n")


class StalledMount(OnNode, RigTest):
    machines, rig_options = 1, {"nodes_each": 4, "nfs": True}

    def job_beside_mount(self, script):
        """It is on node 3, outside the mount, which is $M."""
        return self.job(f"migrate 3; M={self.rig.files}; {script}", "--place", "here", user=ALICE, node=1,
                        env={"PWD": str(self.rig.plain)})

    def test_stalled_lookups_hold_up_nothing_else_are_named_and_yield_to_ctrl_c(self):
        check = self.bystander(self.rig.plain)
        client = self.job_beside_mount("""echo ready; read line
            while [ $((i += 1)) -le 400 ]; do [ -e $M/frame.$i ] & done
            sleep 0.5; [ -e /etc/passwd ] && echo found; wait""")
        client.expect("ready\n")
        self.rig.stall()
        client.send("\n")
        client.expect("found\n")
        check()
        reason = eventually(lambda: self.cluster.job(client.job)["waiting_for"], "vp jobs to give a reason")
        self.assertRegex(reason, rf"{self.rig.files}/frame\.\d+ on node 3")
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (130, ""))
