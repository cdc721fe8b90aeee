"""vp ps, kill, migrate, nodes, jobs, attach and wait, on a healthy cluster."""
import getpass
import random
import signal
import time

from harness import ClusterTest, eventually, sleepers

NOBODY_HOME = 17 << 18 | 249_999  # A PID of node 2 that it has not given out.


class Listings(ClusterTest):
    def test_nodes_has_the_promised_fields(self):
        rows = self.cluster.ask("nodes")
        self.assertEqual([(row["node"], row["state"]) for row in rows], [(n, "up") for n in (1, 2, 3, 4)])
        self.assertLessEqual({"machine", "processes", "load"}, rows[0].keys())

    def test_ps_has_the_promised_fields(self):
        client = self.job("set -m; sleep 1000 & echo $!; wait", "--place", "here", node=3)
        child, job = int(client.line()), client.job
        wanted = {"pid": child, "ppid": job, "pgid": child, "sid": job, "job": job, "node": 3, "origin": 3,
                  "user": getpass.getuser(), "state": "sleeping", "cpu_seconds": 0, "memory": 0, "why": None,
                  "command": "sleep 1000"}
        eventually(lambda: self.cluster.process(child) == wanted, wanted)
        self.assertRegex(self.cluster.must("ps", "--pid", child), rf"PID +PPID.*COMMAND\n *{child} .* sleep 1000\n")

    def test_ps_shows_zombies(self):
        client = self.job("sleep 2000 & echo $!; exec sleep 1000")
        child = client.line()
        eventually(lambda: self.cluster.process(client.job)["command"] == "sleep 1000", "a parent that never waits")
        self.cluster.must("kill", child)
        eventually(lambda: self.cluster.process(child)["state"] == "zombie", "a zombie")

    def test_no_match_is_an_empty_list(self):
        for option in ("--pid", "--job"):
            self.assertRan(self.cluster.vp("ps", option, NOBODY_HOME, "--json"), 0, "[]\n")

    def test_odd_bytes_in_a_command_reach_neither_json_nor_the_terminal_raw(self):
        client = self.job(': "\x1b[2J\\ \udcff"; sleep 1000')
        self.assertIn('"\x1b[2J\\ \ufffd"', self.cluster.job(client.job)["command"])
        self.assertNotIn("\x1b", self.cluster.must("jobs", errors="replace"))

    def test_the_tree_folds_like_workers(self):
        client = self.job(sleepers(500))
        client.expect("ready")
        tree = lambda: self.cluster.must("ps", "--tree", "--job", client.job).splitlines()
        lines = eventually(lambda: len(lines := tree()) == 2 and lines, "every worker to sleep")
        self.assertRegex(lines[1], "500 × sleep 1000")

    def test_each_process_is_listed_once_while_all_move(self):
        client = self.job(sleepers(300))
        client.expect("ready")
        pids = lambda: sorted(row["pid"] for row in self.cluster.ask("ps", "--job", client.job))
        everyone, mover, rng = pids(), self.start("migrate", "-"), random.Random(1)
        self.assertEqual(len(everyone), 301)
        for _ in range(10):
            mover.send("".join(f"{pid} {rng.randint(1, 4)}\n" for pid in everyone))
            self.assertEqual(pids(), everyone)
            self.assertEqual({mover.line().split()[2] for _ in everyone}, {"ok"})


class Control(ClusterTest):
    def counter(self):
        """A job that counts SIGUSR1, and prints the count at SIGUSR2."""
        client = self.job("n=0; trap 'n=$((n + 1))' USR1; trap 'echo $n' USR2; echo up; while :; do read x; done")
        client.expect("up\n")
        return client

    def count(self, client):
        self.cluster.must("kill", "-s", "USR2", client.job)
        return int(client.line())

    def test_kill_reaches_a_process_a_group_a_session_and_a_job(self):
        client = self.counter()
        for target in ([client.job], ["--", -client.job], ["--session", client.job], ["--job", client.job]):
            self.cluster.must("kill", "-s", "USR1", *target)
        self.cluster.must("kill", "-USR1", -client.job, client.job)
        self.assertEqual(self.count(client), 6)

    def test_kill_sends_term_unless_told(self):
        client = self.job("sleep 1000 & wait")
        self.cluster.must("kill", "--", -client.job)
        self.assertEqual(client.status(), 143)

    def test_a_request_id_delivers_once_from_any_node_and_across_moves(self):
        client = self.counter()
        for node in (1, 2, 3, 4):
            self.cluster.must("kill", "-s", "USR1", "--request-id", "first", client.job, node=node)
            self.cluster.must("kill", "-s", "USR1", "--request-id", "second", "--job", client.job, node=node)
            self.cluster.must("migrate", client.job, node)
        self.assertEqual(self.count(client), 2)

    def test_a_missing_target_is_a_final_no_and_the_others_are_still_signalled(self):
        client = self.counter()
        self.assertRan(self.cluster.vp("kill", "-s", "0", client.job), 0)
        self.assertRan(self.cluster.vp("kill", "-s", "USR1", NOBODY_HOME, client.job), 1, "", "no such process")
        self.assertEqual(self.count(client), 1)

    def test_migrate_moves_and_says_why_not(self):
        client = self.counter()
        for node in (2, 2, 4):
            self.cluster.must("migrate", client.job, node)
            self.assertEqual(self.cluster.process(client.job)["node"], node)
        self.assertRan(self.cluster.vp("migrate", client.job, 99), 1, "", "node")
        self.assertRan(self.cluster.vp("migrate", NOBODY_HOME, 1), 1, "", "no such process")

    def test_migrate_answers_each_line_as_it_comes(self):
        pid, mover = self.counter().job, self.start("migrate", "-")
        for line, answer in ((f"{pid} 3", "ok"), (f"{NOBODY_HOME} 3", "gone"), (f"{pid} 99", "refused")):
            mover.send(line + "\n")
            self.assertEqual(mover.line(), f"{line} {answer}")
        mover.process.stdin.close()
        self.assertEqual(mover.finish(), (0, ""))

    def test_moves_of_one_process_take_turns(self):
        pid = self.counter().job
        moves = [f"{pid} {turn % 4 + 1}" for turn in range(2000)]
        self.assertEqual(self.cluster.must("migrate", "-", input="\n".join(moves)), " ok\n".join(moves) + " ok\n")
        self.assertEqual(self.cluster.process(pid)["node"], 4)

    def test_a_bad_line_is_named_and_the_rest_are_done(self):
        pid = self.counter().job
        self.assertRan(self.cluster.vp("migrate", "-", input=f"\nwhat\n{pid} 1\n"), 2, f"{pid} 1 ok\n", "line 2")


class Jobs(ClusterTest):
    def detach(self, script):
        job = int(self.cluster.must("run", "--detach", "-c", script))
        self.addCleanup(self.cluster.vp, "kill", "-KILL", "--job", job)
        return job

    def attach(self, job):
        client = self.start("attach", job)
        client.expect("tick")
        return client

    def test_a_detached_job_is_listed_and_can_be_waited_for_again_and_again(self):
        job = self.detach("until [ -e end ]; do sleep 0.05; done; exit 9")
        self.assertEqual((self.cluster.job(job)["state"], self.cluster.job(job)["status"]), ("running", None))
        waiter = self.start("wait", job)
        self.write("end", "")
        self.assertEqual(waiter.status(), 9)
        for command in ("wait", "attach"):
            self.assertRan(self.cluster.vp(command, job), 9)
        row = next(row for row in self.cluster.ask("jobs") if row["job"] == job)
        self.assertEqual((row["state"], row["status"], row["reason"]), ("finished", 9, "exited"))

    def test_an_unknown_job_is_a_final_no(self):
        for command in ("wait", "attach"):
            self.assertRan(self.cluster.vp(command, NOBODY_HOME), 1, "", "no such job")

    def test_attaching_gives_output_and_ctrl_c(self):
        client = self.attach(self.detach("trap 'echo bye; exit 4' INT; while :; do echo tick; sleep 0.05; done"))
        client.signal(signal.SIGINT)
        client.expect("bye")
        self.assertEqual(client.status(), 4)

    def test_a_detached_job_outlives_a_client_that_vanishes(self):
        job = self.detach("while :; do echo tick; sleep 0.05; done")
        self.attach(job).signal(signal.SIGKILL)
        eventually(lambda: self.cluster.job(job)["client"] is None, "the client to be missed")
        time.sleep(2)  # Any other job is hung up after one.
        self.attach(job)

    def test_a_second_client_takes_over(self):
        first = self.job("while :; do echo tick; sleep 0.05; done")
        second = self.attach(first.job)
        self.assertEqual(first.finish()[0], 1)
        second.signal(signal.SIGINT)
        self.assertEqual(second.status(), 130)

    def test_a_job_that_outlives_its_first_process_says_what_it_waits_for(self):
        client = self.job("sleep 1000 & echo $!")
        straggler = client.line()
        reason = eventually(lambda: self.cluster.job(client.job)["waiting_for"], "a reason")
        self.assertIn(straggler, reason)
