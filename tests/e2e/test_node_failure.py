"""Nodes that crash or pause, as the jobs on them see it."""
import json
import signal
import time

from faults import HOME, KILLED, PROMISED, REPORT, VICTIM, FaultTest, child_on, go_to
from harness import RETRYABLE, eventually


class Workers(FaultTest):
    def test_a_crash_is_reported_in_time_with_its_reason(self):
        client = self.launch(child_on(VICTIM, "sleep 1000") + REPORT)
        crashed = time.monotonic()
        self.crash(VICTIM)
        self.assertEqual(client.line(), KILLED)
        self.assertLess(time.monotonic() - crashed, PROMISED)
        self.assertEqual(client.finish(), (0, ""))
        self.assertEqual(self.cluster.ask("nodes")[VICTIM - 1]["state"], "down")

    def test_a_lost_parents_child_is_never_said_to_be_inits_if_it_has_a_subreaper(self):
        self.write("reaper.py", """import ctypes, os, sys
ctypes.CDLL(None).prctl(36, 1, 0, 0, 0)  # PR_SET_CHILD_SUBREAPER
print(os.getpid(), flush=True)
os.posix_spawnp("vsh", ["vsh", "-c", sys.argv[1]], os.environ)
os.wait(), os.wait()""")
        self.write("orphan.py", """import os, time
parent = os.getppid()
print(os.getpid(), flush=True)
while (seen := os.getppid()) == parent:
    pass
print(seen, flush=True)
time.sleep(1000)""")
        # The parent's origin dies with it, so that the question of its fate has to wait for recovery.
        family = f"{go_to(VICTIM)}; {{ {{ {go_to(3)}; exec python3 orphan.py; }} & wait; }} & wait"
        client = self.start("run", "--place", "here", "python3", "reaper.py", family, node=HOME)
        reaper, orphan = int(client.line()), int(client.line())
        self.crash(VICTIM)
        listed = eventually(lambda: self.cluster.vp("ps", "--json", "--job", reaper, node=HOME).stdout, "a listing")
        self.assertEqual(int(client.line()), reaper)
        self.assertEqual({row["pid"]: row["ppid"] for row in json.loads(listed)}[orphan], reaper)
        self.cluster.must("kill", orphan)
        self.assertEqual(client.status(), 0)

    def test_a_node_that_was_declared_dead_runs_nothing_old(self):
        log = self.cluster.files / "managed"
        client = self.launch(child_on(VICTIM, f"while :; do echo . >>{log}; echo late; sleep 0.02; done")
                             + REPORT + "read line")
        eventually(log.exists, "the loop")
        self.pause(VICTIM)
        client.expect(KILLED + "\n")
        self.cluster.admin("resume", VICTIM)
        self.cluster.await_all_up()
        written = log.read_text()
        self.assertEqual(self.cluster.must("run", "-c", "sleep 0.3; whereami", node=VICTIM), f"{VICTIM}\n")
        self.assertEqual(log.read_text(), written)
        client.send("\n")
        self.assertEqual(client.finish(), (0, ""))

    def test_a_real_program_stops_with_the_lease_though_its_daemon_is_paused(self):
        log = self.cluster.files / "real"
        self.write("scribble.py", "import time\nlog = open('real', 'ab', 0)\n"
                                  "while True:\n    log.write(b'.')\n    time.sleep(0.01)\n")
        client = self.launch(child_on(VICTIM, "exec python3 scribble.py") + REPORT)
        eventually(lambda: log.exists() and log.read_text(), "the program")
        self.pause(VICTIM)
        self.assertEqual(client.line(), KILLED)
        written = log.read_text()
        time.sleep(0.5)
        self.cluster.admin("resume", VICTIM)
        self.cluster.await_all_up()
        self.assertEqual(log.read_text(), written)

    def test_the_grace_waits_for_a_silent_nodes_verdict(self):
        client = self.launch(f"trap '{REPORT} exit 0' INT\n" + child_on(VICTIM, "sleep 1000") + "sleep 1000",
                             "--grace", "1")
        self.crash(VICTIM)
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (0, KILLED + "\n"))

    def test_the_grace_stops_when_a_node_falls_silent_in_the_middle_of_it(self):
        stubborn = "trap 'echo caught' INT; echo ready; while :; do read x; done"
        client = self.launch(f"trap '' INT\n{child_on(VICTIM, stubborn)}{REPORT}", "--grace", "3")
        client.expect("ready\n")
        client.signal(signal.SIGINT)
        client.expect("caught\n")
        self.crash(VICTIM)
        self.assertEqual(client.finish(), (0, KILLED + "\n"))

    def test_a_second_ctrl_c_does_not_wait_behind_the_first(self):
        client = self.launch("trap 'echo caught' INT\n" + child_on(VICTIM, "sleep 1000")
                             + "while :; do wait $child; [ $? = 137 ] && : >collected; done")
        self.crash(VICTIM)
        client.signal(signal.SIGINT)
        client.expect("caught\n")
        client.signal(signal.SIGINT)
        status, rest = client.finish()
        self.assertEqual((status, rest), (RETRYABLE, ""))
        self.assertNotEqual(self.cluster.ask("nodes")[VICTIM - 1]["state"], "down")
        self.assertEqual(self.cluster.vp("wait", client.job).returncode, 137)
        self.assertFalse((self.cluster.files / "collected").exists())


class Answers(FaultTest):
    """With etcd stopped there can be no verdict, so a silent node stays silent for as long as we like."""

    def test_cannot_tell_is_never_no_or_a_shorter_list(self):
        client = self.launch(child_on(VICTIM, "trap 'echo hit' USR1; echo $VPID; while :; do read x; done") + "wait")
        child = int(client.line())
        self.pause("etcd1,etcd2,etcd3")
        self.pause(VICTIM)
        whole = self.start("ps", "--job", client.job, "--json", node=HOME)
        one = self.start("ps", "--pid", child, "--json", node=HOME)
        usr1 = ("kill", "-s", "USR1", "--request-id", "once", child)
        kill = self.start(*usr1, "--timeout", "1", node=HOME)
        probe = self.start("kill", "-s", "0", "--timeout", "1", child, node=HOME)
        partial = self.cluster.vp("ps", "--job", client.job, "--partial", "--json", node=HOME)
        self.assertEqual((kill.status(), probe.status()), (RETRYABLE, RETRYABLE))
        self.assertRan(partial, 0, stderr=f"node {VICTIM} did not answer")
        self.assertEqual([row["pid"] for row in json.loads(partial.stdout)], [client.job])
        self.assertEqual(whole.finish(), (RETRYABLE, ""))
        self.assertEqual(one.finish(), (RETRYABLE, ""))

        # The node may or may not have its verdict now. Either way, the retry must not deliver a second time.
        self.cluster.admin("resume", VICTIM)
        self.cluster.admin("resume", "etcd1,etcd2,etcd3")
        retry = self.cluster.vp(*usr1, node=HOME)
        lives = self.cluster.vp("migrate", child, HOME, node=HOME).returncode == 0  # Then no late verdict can take it.
        self.assertIn(retry.returncode, (0,) if lives else (0, 1))
        if lives:
            self.assertEqual(client.line(), "hit")
        client.signal(signal.SIGINT)
        self.assertIn(client.finish()[1], ("",) if lives else ("hit\n", ""))
