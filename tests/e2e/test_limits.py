"""The sizes that the default limits must allow, each reached on a real cluster."""
import signal

from harness import ClusterTest, sleepers


class Limits(ClusterTest):
    def test_calls_may_be_1000_deep(self):
        done = self.cluster.vp("run", "-c", "f() { if [ $1 -lt 1000 ]; then f $(($1 + 1)); else echo $1; fi; }; f 1")
        self.assertRan(done, 0, "1000\n")

    def test_a_job_may_have_200000_processes(self):
        client = self.job("""
            sleepers() { i=0; while [ $((i += 1)) -le $1 ]; do sleep 1000 & done; echo ready; wait; }
            for n in 19998 19999 19999 19999 19999 19999 19999 19999 19999 19999; do sleepers $n & done
            wait""", "--grace", "60")
        self.assertEqual([client.line() for _ in range(10)], ["ready"] * 10)
        self.assertEqual(len(self.cluster.ask("ps", "--job", client.job)), 200000)
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (130, ""))

    def test_a_node_that_is_sent_a_lease_of_work_at_once_is_not_taken_for_dead(self):
        crowd = self.job(sleepers(100000), "--place", "here", "--grace", "60", node=1)
        self.assertEqual(crowd.line(), "ready")
        flood = f"i=0; while [ $((i += 1)) -le 800 ]; do {{ sleep 1; kill -WINCH -{crowd.job}; }} & done; wait"
        self.assertRan(self.cluster.vp("run", "-c", flood, node=2), 0, "", "^$")
        crowd.signal(signal.SIGINT)
        self.assertEqual(crowd.finish(), (130, ""))

    def test_80000_stopped_groups_are_hung_up_at_once_and_cost_no_node_its_lease(self):
        witness = self.job("for n in 1 2 3 4; do sleep 1000 & migrate $! $n; done; echo ready; wait")
        witness.expect("ready")
        script = 'set -m; while [ $((i += 1)) -le 80000 ]; do sleep 1000 & pids="$pids $!"; done; kill -STOP $pids'
        self.assertRan(self.cluster.vp("run", "-c", script), 0, "", "^$")
        self.assertEqual([row["state"] for row in self.cluster.ask("ps", "--job", witness.job)], ["sleeping"] * 5)

    def test_a_queue_holds_65536_signals_and_then_refuses_and_none_is_lost(self):
        client = self.job("""
            trap 'echo $((got += 1))' USR1; trap 'echo end; exit 0' USR2
            {
                kill -s STOP $$
                sent=0; while kill -s USR1 $$ 2>/dev/null; do sent=$((sent + 1)); done
                echo $sent; kill -s CONT $$
            } &
            while :; do read line; done""", "--place", "here")
        sent = int(client.line())
        self.assertGreaterEqual(sent, 65536)
        client.expect(f"^{sent}\n", patience=300)
        self.cluster.must("kill", "-s", "USR2", client.job)
        self.assertEqual(client.finish(), (0, "end\n"))
