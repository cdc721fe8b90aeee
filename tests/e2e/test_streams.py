"""Pipes and files between real daemons, while their users and their homes move."""
import contextlib
import hashlib
import itertools
import os
import signal
import time
from pathlib import Path

from harness import ClusterTest, eventually


class Streams(ClusterTest):
    def keep_moving(self, job, client):
        """Moves every process of the job round the nodes until it ends, and counts the moves."""
        moved, nodes = 0, itertools.cycle(range(1, self.nodes + 1))
        while client.process.poll() is None:
            moves = "".join(f"{row['pid']} {next(nodes)}\n" for row in self.cluster.ask("ps", "--job", job))
            moved += self.cluster.vp("migrate", "-", input=moves).stdout.count(" ok")
        return moved

    def test_real_programs_pass_every_byte_down_a_pipeline_while_they_move(self):
        data = os.urandom(8 << 20)
        (self.cluster.files / "data").write_bytes(data)
        client = self.start("run", "-c", """echo $$
            for n in 1 2 3 4; do cat; sleep 0.2; cat data; done <data | cat | sha1sum""")
        self.assertGreater(self.keep_moving(client.line(), client), 0)
        self.assertEqual(client.finish(), (0, hashlib.sha1(data * 5).hexdigest() + "  -\n"))

    def test_shells_and_real_programs_on_many_nodes_share_one_file_offset(self):
        client = self.start("run", "--place", "random", "-c", """echo $$
            { for w in a b c d; do
                for n in $(seq 40); do echo $w $n; sleep 0.01; done &
                seq -f "real$w %g" 40 &
              done; wait; } >log""")
        self.assertGreater(self.keep_moving(client.line(), client), 0)
        self.assertEqual(client.status(), 0)
        lines = [line.split() for line in (self.cluster.files / "log").read_text().splitlines()]
        for writer in (kind + name for kind in ("", "real") for name in "abcd"):
            self.assertEqual([int(n) for who, n in lines if who == writer], list(range(1, 41)))

    def test_a_fifo_joins_processes_on_different_nodes(self):
        script = "mkfifo p; { migrate 2; read x <p; echo got $x; } & migrate 3; echo word >p; wait"
        self.assertEqual(self.cluster.must("run", "-c", script), "got word\n")

    def test_a_reader_of_a_fifo_notices_its_writer_however_late_its_agent_answers(self):
        client = self.job("mkfifo late; echo ready; read x <late; echo got $x", "--place", "here", node=2)
        client.expect("ready\n")
        daemon = next(row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] == 2)
        children = lambda pid: [int(child) for child in Path(f"/proc/{pid}/task/{pid}/children").read_text().split()]
        agents = [os.pidfd_open(agent) for spawner in children(daemon) for agent in children(spawner)]
        for number in (signal.SIGSTOP, signal.SIGCONT):
            time.sleep(0.3)
            for agent in agents:
                with contextlib.suppress(ProcessLookupError):
                    signal.pidfd_send_signal(agent, number)
        for agent in agents:
            os.close(agent)
        time.sleep(0.3)
        (self.cluster.files / "late").write_text("word\n")
        self.assertEqual(client.finish(), (0, "got word\n"))

    def test_a_script_and_its_programs_take_turns_at_stdin(self):
        script = "read a; migrate 2; dd bs=1 count=4 status=none; migrate 3; read c; echo $a $c; cat"
        output = self.cluster.must("run", "-c", script, input="one\ntwo\nthree\nfour\n")
        self.assertEqual(output, "two\none three\nfour\n")

    def test_a_lock_taken_from_another_node_is_a_lock_on_the_file(self):
        script = """exec 8>lock 9>lock; migrate $(($(whereami) % 2 + 1))
            flock 8; flock -n lock true; echo $?; flock -n 9; echo $?
            { flock 9; echo taken; } & sleep 0.3; echo released; flock -u 8; wait
            python3 -c 'import fcntl, os; fcntl.lockf(9, fcntl.LOCK_EX); os.fork() or fcntl.lockf(os.open("lock", os.O_WRONLY), fcntl.LOCK_EX | fcntl.LOCK_NB); os.wait()' 2>&1 | tail -1"""
        self.assertEqual(self.cluster.must("run", "--place", "here", "-c", script).splitlines(),
                         ["1", "1", "released", "taken", "BlockingIOError: [Errno 11] Resource temporarily unavailable"])


class Drain(ClusterTest):
    nodes = 5

    def test_a_locked_file_stays_until_it_is_unlocked(self):
        self.addCleanup(self.cluster.must, "undrain", 4)
        client = self.start("run", "--place", "here", "-c", """migrate 4; exec 9>held; flock 9; echo locked
            read go; flock -n held true; echo $?; flock -u 9; echo free; read go""", node=1)
        client.expect("locked\n")
        refusal = self.cluster.vp("drain", 4, node=1)
        self.assertEqual(refusal.returncode, 1)
        self.assertIn("held of job", refusal.stderr)
        client.send("go\n")
        client.expect("1\nfree\n")
        eventually(lambda: self.cluster.vp("drain", 4, node=1).returncode == 0, "the drain")

    def test_a_pipe_and_a_file_outlive_the_drained_node_that_made_them(self):
        client = self.start("run", "-c", """migrate 5; exec 3>kept 4>&1; echo one >&3
            { echo before; echo set >&4; read go; echo after; } | { read a; read b; echo $a $b; }
            echo two >&3""", node=1)
        client.expect("set\n")
        self.cluster.must("drain", 5, node=1)
        self.cluster.admin("kill", 5)
        client.send("go\n")
        self.assertEqual(client.finish(), (0, "before after\n"))
        self.assertEqual((self.cluster.files / "kept").read_text(), "one\ntwo\n")
