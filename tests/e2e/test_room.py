"""`need` on a real cluster: from vsh and from real programs, with counts, tags, retries, moves and drains."""
import signal
import unittest

from harness import ClusterTest, eventually, needs_root

GIB = 1 << 30


class RoomTest(ClusterTest):
    nodes, up_options = 3, ("--cores", "2,2,4", "--memory", "4G,4G,16G", "--tag", "2=gpu")

    def setUp(self):
        self.cluster.await_all_up()
        eventually(lambda: self.held() == [0] * self.nodes, "earlier tests' room to come free")

    def held(self):
        return [row["cores_held"] for row in self.cluster.ask("nodes")]

    def rows(self, job, state=None, command=None):
        return [row for row in self.cluster.ask("ps", "--job", job)
                if state in (None, row["state"]) and command in (None, row["command"])]

    def await_rows(self, job, count, state=None, command=None):
        return eventually(lambda: len(rows := self.rows(job, state, command)) == count and (rows or True),
                          f"{count} processes that are {state or command}")

    def run_text(self, script, *options, **how):
        return self.cluster.vp("run", *options, "-c", script, **how)

    def fill(self):
        """A job that holds all 8 cores."""
        client = self.job("for i in 1 2 3 4 5 6 7 8; do need sleep 1000 & done; wait")
        self.await_rows(client.job, 8, command="sleep 1000")
        return client


class Basics(RoomTest):
    def test_nodes_show_their_room(self):
        self.assertEqual([(row["cores"], row["memory"], row["tags"]) for row in self.cluster.ask("nodes")],
                         [(2, 4 * GIB, ""), (2, 4 * GIB, "gpu"), (4, 16 * GIB, "")])
        self.await_rows(self.job("need -c 3 sleep 1000").job, 1, command="sleep 1000")
        self.assertEqual([(row["cores_held"], row["memory_held"]) for row in self.cluster.ask("nodes")],
                         [(0, 0), (0, 0), (3, 12 * GIB)])

    def test_a_need_goes_where_it_fits_and_its_descendants_stay(self):
        self.assertRan(self.run_text("need -t gpu whereami; need -m 5G whereami; need -c4 sh -c 'exit 7'"), 7, "2\n3\n")
        self.assertRan(self.run_text("x=a; f() { for i in 1 2 3; do echo $x$1$(whereami) & done; wait; }\n"
                                     "need -t gpu f b & wait"), 0, "ab2\n" * 3)

    def test_what_no_node_could_meet_fails_at_once(self):
        for options in ("-c 5", "-m 17G", "-t none", "-c 3 -t gpu", "-r unknown=1"):
            self.assertRan(self.run_text(f"need {options} echo ran; echo $?"), 0, "1\n", "need: echo: ")
        for options in ("-c 0 true", "-m much true", "--bad true", "-c 1"):
            self.assertRan(self.run_text(f"need {options}; echo $?"), 0, "2\n", "usage: need")

    def test_work_waits_beside_its_parent_and_begins_in_order(self):
        holder = self.fill()
        client = self.job("f() { need -c 4 echo $1; }; for i in 1 2 3 4 5; do need -c 4 echo $i & done; f 6 & wait")
        rows = self.await_rows(client.job, 6, "queued")
        self.assertEqual({row["why"] for row in rows}, {"waiting for 4 cores"})
        node_of = {row["pid"]: row["node"] for row in self.rows(client.job)}
        self.assertEqual([row["node"] for row in rows], [node_of[row["ppid"]] for row in rows])
        self.cluster.must("kill", self.rows(client.job, command="need echo 2")[0]["pid"])
        holder.signal(signal.SIGINT)
        status, output = client.finish()
        self.assertEqual((status, output.replace("6\n", "")), (0, "1\n3\n4\n5\n"))

    def test_a_stopped_process_keeps_its_place_and_gets_nothing(self):
        holder = self.fill()
        client = self.job("need -c 4 echo first & need -c 4 echo second & wait")
        first = self.await_rows(client.job, 2, "queued")[0]["pid"]
        self.cluster.must("kill", "-s", "STOP", first)
        holder.signal(signal.SIGINT)
        self.assertEqual(client.line(), "second")
        eventually(lambda: self.held() == [0, 0, 0], "nothing to be held")
        self.cluster.must("kill", "-s", "CONT", first)
        self.assertEqual(client.finish(), (0, "first\n"))

    def test_room_is_held_until_the_last_descendant_ends(self):
        client = self.job("need -c 4 vsh -c 'sleep 1000 &'; echo back; need -c 4 echo next")
        self.assertEqual(client.line(), "back")
        self.await_rows(client.job, 1, "queued")
        self.cluster.must("kill", self.await_rows(client.job, 1, command="sleep 1000")[0]["pid"])
        self.assertEqual(client.finish(), (0, "next\n"))

    def test_inner_needs_share_or_fail(self):
        self.cluster.must("count", "inner", 2)
        done = self.run_text("""need -c 4 -r inner=2 vsh -c '
            need -c 4 echo shares; need -c 5 echo no; need -t gpu echo no; need -r inner=3 echo no
            need -r inner=2 vsh -c "need -r inner=1 echo nested; : >taken; exec sleep 1000" &
            until [ -e taken ]; do sleep 0.01; done
            need -r inner=1 echo no; kill $!; wait; need -r inner=2 echo again'""")
        self.assertRan(done, 0, "shares\nnested\nagain\n")

    def test_real_programs_find_need_on_their_path(self):
        self.write("Makefile", "all: a b\na b:\n\t@need -t gpu vsh -c whereami\n")
        for command in (["bash", "-c", "need -t gpu whereami & F=x need -t gpu whereami & wait"],
                        ["make", "-j2"],
                        ["sh", "-c", "echo 1 2 | xargs -n1 -P2 need -t gpu vsh -c whereami"],
                        ["python3", "-c", "import subprocess as s; [s.run('need -t gpu whereami'.split()) for _ in 'ab']"]):
            self.assertRan(self.cluster.vp("run", *command, env={"PATH": "/usr/bin:/bin"}), 0, "2\n2\n")

    def test_each_frame_keeps_its_own_variables_and_niceness(self):
        done = self.cluster.vp("run", "bash", "-c", "for i in 1 2 3; do F=$i nice -n $i need sh -c 'echo $F $(nice)' & done; wait")
        base = int(self.run_text("nice").stdout)
        self.assertEqual(sorted(done.stdout.splitlines()), [f"{i} {min(base + i, 19)}" for i in (1, 2, 3)])

    def test_frames_that_wait_together_keep_their_own_directory_mask_and_limits(self):
        (self.cluster.files / "inner").mkdir()
        full = self.fill()
        client = self.job("""bash -c 'show() { need sh -c "echo $1 \\$(umask) \\$(ulimit -n) \\${PWD##*/}"; }; umask 22; ulimit -n 500
            show a & show b & (umask 77; show c) & (ulimit -n 99; show d) & (cd inner; show e) & wait'""")
        self.await_rows(client.job, 5, "queued")
        full.signal(signal.SIGINT)
        self.assertEqual(sorted(client.finish()[1].splitlines()),
                         ["a 0022 500 files", "b 0022 500 files", "c 0077 500 files", "d 0022 99 files", "e 0022 500 inner"])

    def test_counted_things_are_never_exceeded(self):
        self.assertEqual(self.cluster.ask("count", "nuke", 2), [{"name": "nuke", "count": 2, "held": 0}])
        client = self.job("for i in 1 2 3 4 5; do need -r nuke=1 sleep 1000 & done; wait")
        self.await_rows(client.job, 3, "queued")
        self.await_rows(client.job, 2, command="sleep 1000")
        self.assertEqual(self.cluster.ask("count", "nuke")[0]["held"], 2)
        self.cluster.must("count", "nuke", 4)
        self.await_rows(client.job, 1, "queued")
        self.assertRan(self.run_text("need -r nuke=5 true"), 1, "", "the farm has 4")

    @needs_root
    def test_a_newcomer_goes_first(self):
        first = self.job("i=0; while [ $i -lt 40 ]; do need sleep 1000 & i=$((i + 1)); done; wait", user=1001)
        running = self.await_rows(first.job, 8, command="sleep 1000")
        self.await_rows(first.job, 32, "queued")
        second = self.job("need echo ran", user=1002)
        self.await_rows(second.job, 1, "queued")
        self.cluster.must("kill", running[0]["pid"])
        self.assertEqual(second.finish(), (0, "ran\n"))

    @needs_root
    def test_a_process_that_cannot_be_managed_is_told_so(self):
        self.assertRan(self.cluster.vp("run", "setpriv", "--bounding-set", "-all", "need", "echo", "ran"), 1, "",
                       "need cannot wait for room, since it has given up capabilities")

    def test_a_job_gives_needs_to_programs_by_name(self):
        self.assertRan(self.run_text("vsh -c whereami", "--need", "vsh: -t gpu", node=1), 0, "2\n")
        self.write("frame", "#!/bin/sh -e\necho $0 $1 $VP_ATTEMPT; vsh -c whereami\n", 0o755)
        done = self.cluster.vp("run", "--need", "frame: -t gpu --retry 1", "--need", "printenv: --retry 1", "bash", "-c",
                               "./frame 'a b' & wait; printenv VP_ATTEMPT; need printenv VP_ATTEMPT; echo $?", node=1)
        self.assertRan(done, 0, "./frame a b 1\n2\n1\n1\n")
        self.assertRan(self.cluster.vp("run", "--need", "nonsense", "true"), 2, "", "PROGRAM: OPTIONS")


class Moves(RoomTest):
    def test_a_need_moves_with_its_descendants_if_there_is_room(self):
        client = self.job("need -c 2 sh -c '/bin/sleep 1000 & /bin/sleep 1000 & wait'")
        sleepers = self.await_rows(client.job, 2, command="/bin/sleep 1000")
        self.cluster.must("migrate", sleepers[0]["pid"], 3)
        self.assertEqual([row["node"] for row in self.rows(client.job) if row["pid"] != client.job], [3, 3, 3])
        eventually(lambda: self.held() == [0, 0, 2], "the source's room to be released")
        self.await_rows(self.job("need -t gpu sleep 1000").job, 1, command="sleep 1000")
        self.assertRan(self.cluster.vp("migrate", sleepers[0]["pid"], 2), 1, "", "no room")

    def test_if_one_cannot_move_none_begins(self):
        client = self.job("""need -c 2 sh -c '/bin/sleep 1000 & python3 -c "
import socket, time; s = socket.create_server((\\"127.0.0.1\\", 0)); print(1, flush=True); time.sleep(1000)" & wait'""")
        client.line()
        rows = [row for row in self.rows(client.job) if row["pid"] != client.job]
        self.assertRan(self.cluster.vp("migrate", rows[0]["pid"], rows[0]["node"] % 3 + 1), 1, "", "of its need")
        self.assertEqual({row["node"] for row in self.rows(client.job) if row["pid"] != client.job}, {rows[0]["node"]})
        eventually(lambda: sum(self.held()) == 2, "the destination's room to be released")

    def test_work_that_asks_for_nothing_leaves_a_node_whose_cores_are_held(self):
        self.await_rows(self.job("need -c 2 -t gpu sleep 1000", node=1).job, 1, command="sleep 1000")
        busy = self.job("while :; do :; done", node=2).job
        eventually(lambda: self.cluster.process(busy)["node"] != 2, "the balancer to move it")

    def test_retry_passes_on_signals_and_takes_its_attempt_with_it(self):
        client = self.job("""need --retry 2 vsh -c 'trap "echo usr1" USR1; echo $VP_ATTEMPT; while :; do sleep 0.1; done' &
                             echo $! >pid; wait $!; echo $?""")
        self.assertEqual(client.line(), "1")
        pid = self.cluster.files / "pid"
        retrier = int(eventually(lambda: pid.exists() and pid.read_text(), "its PID"))
        self.cluster.must("kill", "-s", "USR1", retrier)
        self.assertEqual(client.line(), "usr1")
        self.cluster.must("kill", "-s", "KILL", retrier)
        self.assertEqual(client.finish(), (0, "137\n"))


class Failures(RoomTest):
    nodes, up_options = 5, ("--cores", "2", "--tag", "4,5=far")

    def test_retry_outlives_a_node_and_its_licence_comes_back(self):
        self.cluster.must("count", "lic", 1)
        client = self.job("need --retry 1 -t far -r lic=1 vsh -c 'echo $VP_ATTEMPT $(whereami); exec sleep 1000' &\n"
                          "wait $!; echo $? $WAIT_REASON", node=1)
        for attempt in "12":
            number, node = client.line().split()
            self.assertEqual(number, attempt)
            self.cluster.admin("restart", node)
        self.assertEqual(client.finish()[1], "137 killed by node failure\n")
        self.assertEqual(self.cluster.ask("count", "lic")[0]["held"], 0)

    def test_a_drain_moves_needs_to_free_room_and_a_drained_node_is_waited_for(self):
        client = self.job("need -t far sleep 1000", node=1)
        node = self.await_rows(client.job, 1, command="sleep 1000")[0]["node"]
        self.addCleanup(self.cluster.must, "undrain", node)
        self.cluster.must("drain", node)
        self.assertEqual(self.rows(client.job, command="sleep 1000")[0]["node"], 9 - node)
        waiting = self.job("need -t far -c 2 whereami", node=1)
        self.await_rows(waiting.job, 1, "queued")
        self.cluster.must("undrain", node)
        self.assertEqual(waiting.finish(), (0, f"{node}\n"))


if __name__ == "__main__":
    unittest.main()
