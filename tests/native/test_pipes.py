"""Pipes that are left to the kernel while real programs at their home use them."""
import random
import os
import resource
import signal
import subprocess
import time

from program_test import PATIENCE, PYTHON, ProgramTest, eventually


class KernelPipes(ProgramTest):
    nodes = 4

    def vsh(self, script, place="here"):
        return self.cluster.vp("run", "--place", place, "-c", script)

    def test_a_pipeline_flows_while_its_daemon_is_stopped(self):
        self.write("pass.py", """
import mmap, os, sys
flags = mmap.mmap(os.open("flags", os.O_RDWR), 0)
if sys.argv[1] == "write":
    while not flags[0]:
        os.write(1, bytes(4096))
else:
    print("ready", flush=True)
    while os.read(0, 4096):
        flags[1] = 1""")
        flags = self.write("flags", "\0\0")
        client = self.job(f"{PYTHON} pass.py write | {PYTHON} pass.py read", "--place", "here")
        client.expect("ready\n")
        eventually(lambda: flags.read_bytes()[1], "the first bytes")
        everyone = range(1, self.nodes + 1)
        self.cluster.admin("pause", *everyone)
        with open(flags, "r+b", buffering=0) as file:
            try:
                for _ in range(3):
                    file.seek(0), file.write(b"\0\0")
                    eventually(lambda: flags.read_bytes()[1], "more bytes")
            finally:
                self.cluster.admin("resume", *everyone)
            file.seek(0), file.write(b"\1")
        self.assertEqual(client.status(), 0)

    def test_a_write_that_its_reader_cuts_short_returns_to_a_program_that_ignores_sigpipe(self):
        self.write("pour.py", """
import os, sys
count = os.write(1, bytes(1 << 20))
try:
    os.write(1, b"more")
except BrokenPipeError:
    print("short" if 0 < count < 1 << 20 else count, file=sys.stderr)""")
        reader = "head -c 100000 >/dev/null"
        for script in (f"{PYTHON} pour.py | {reader}", f"{{ migrate 2; exec {PYTHON} pour.py; }} | {reader}",
                       f"bash -c '{PYTHON} pour.py | {reader}'"):
            with self.subTest(script):
                self.assertRan(self.cluster.vp("run", "--place", "here", "-c", script, node=1, timeout=PATIENCE), 0, "", r"\Ashort\n\Z")

    def test_a_stream_that_takes_the_pipes_number_is_not_bypassed(self):
        ways = "dup2 dup3 close close_range thread clone sandbox exec_fcntl exec_ioctl exec_dup3".split()
        done = self.vsh(f"for way in {' '.join(ways)}; do {self.program('renumbering')} $way | cat; done")
        self.assertEqual((done.returncode, done.stdout, done.stderr.split()), (0, "", ways))

    def test_shells_and_programs_take_turns_at_both_ends(self):
        script = """
            { echo a; seq 3; echo b; /bin/echo c & wait; seq 100000; } |
                { read x; head -c 4; read y; sh -c 'read z; echo $z'; { (read w <&3; echo $w) & wait; } 3<&0
                  echo $x $y; cksum; }
            seq 50000 | { while read n && [ $n -lt 30000 ]; do :; done; cksum; }
            { /bin/true; seq 9; } | { /bin/true; read x; head -c 2; read y; echo $x $y; cat; }
            yes | head -n 1; yes | { read x; echo $x; }; (while :; do echo n; done) | head -n 1
            cat <<END | cat\nhere\nEND"""
        on_linux = subprocess.check_output(["dash", "-c", script], text=True)
        for place in ("here", "random", "random"):
            self.assertRan(self.vsh(script, place), 0, on_linux)

    def test_short_writes_from_every_node_stay_whole(self):
        self.write("lines.py", "import os, sys\nfor _ in range(300): os.write(1, sys.argv[1].encode() * 4095 + b'\\n')")
        done = self.vsh(f"{{ for n in 1 2 3 4 5 6 7 8; do {PYTHON} lines.py $n & done; wait; }} | sort | uniq -c | "
                        "awk '{ print $1, length($2) }'", "random")
        self.assertRan(done, 0, "300 4095\n" * 8)

    def test_no_reader_sees_the_end_before_ctrl_c(self):
        for _ in range(10):
            client = self.job("(echo ready; exec yes) | cat | { head -c 6; exec wc -c; }", "--place", "here")
            client.expect("ready\n")
            client.signal(signal.SIGINT)
            self.assertEqual(client.finish(), (130, ""))

    def test_no_reader_sees_the_end_before_a_signal_that_it_blocks(self):
        for _ in range(10):
            client = self.job(f"""trap : USR1
                sleep 600 | {{ trap '' USR1; for i in $(seq 20); do {self.program('last_words')} <&3 & done; wait; }} 3<&0 2>&1
                """, "--place", "here")
            client.expect("(ready\n){20}")
            self.cluster.must("kill", "-s", "USR1", "--", -client.job)
            self.assertEqual(client.finish()[1], "signalled\n" * 20)

    def daemon(self, node):
        return next(row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] == node)

    def test_no_reader_sees_the_end_as_its_daemon_dies(self):
        client = self.job(f"""
            for i in $(seq 100); do
                (migrate 4; {{ migrate 2; sleep 600; }} | {self.program('last_words')} 2>&1 >>said) &
            done; wait""", "--place", "here", node=1)
        client.expect("(ready\n){100}")
        eventually(lambda: [row["node"] for row in self.cluster.ask("ps", "--job", client.job)].count(2) >= 100,
                   "the writers to leave")
        threads = f"/proc/{self.daemon(4)}/task"  # Another could outlive the tracer, and hide the race.
        eventually(lambda: len(os.listdir(threads)) == 2, "all but its loop's and membership's threads to end")
        self.cluster.admin("kill", 4)
        self.cluster.admin("restart", 4)
        self.cluster.await_all_up()
        self.assertEqual((self.cluster.files / "said").read_text(), "")

    def test_pipes_in_the_kernel_leave_descriptors_for_files(self):
        limit = (self.daemon(1), resource.RLIMIT_NOFILE)
        self.addCleanup(resource.prlimit, *limit, resource.prlimit(*limit))
        resource.prlimit(*limit, (400, resource.prlimit(*limit)[1]))
        # First every pipe meets a real program, and only then is each waited for at both ends.
        client = self.job("""
            for i in $(seq 110); do
                { /bin/true; echo made >&3; kill -STOP $VPID; sleep 0.5; echo; sleep 0.5; printf %200000s; } |
                    { kill -STOP $VPID; read x; sleep 1.5; echo full; sleep 600; } &
                sleep 0.01
            done 3>&1; read go; echo opened >file && cat file || echo failed""", "--place", "here", node=1)
        client.expect("(made\n){110}")
        eventually(lambda: [row["state"] for row in self.cluster.ask("ps", "--job", client.job)].count("stopped") == 220,
                   "both ends to stop")
        self.cluster.must("kill", "-s", "CONT", "--job", client.job)
        client.expect("(full\n){110}")
        client.send("go\n")
        self.assertEqual(client.line(), "opened")

    def test_children_of_a_program_that_reads_a_shells_pipe_still_spread(self):
        spawn = "import signal, subprocess as s; signal.signal(2, signal.SIG_DFL); [p.wait() for p in [s.Popen(['sleep', '600']) for _ in range(6)]]"
        client = self.job(f'yes | {PYTHON} -c "{spawn}"')
        def nodes():
            return [row["node"] for row in self.cluster.ask("ps", "--job", client.job) if row["command"] == "sleep 600"]
        eventually(lambda: len(found := nodes()) == 6 and len(set(found)) > 1, "the sleepers to spread")
        client.signal(signal.SIGINT)
        self.assertEqual(client.status(), 130)

    def test_nothing_is_lost_while_holders_come_and_go_and_nodes_fall_silent(self):
        counting, chance = self.program("counting"), random.Random(1)
        self.cluster.await_all_up()
        client = self.job(f"""exec 3>&1; {{ {counting} write 70000 2>&3; :; }} |
                              {{ i=0; while [ $((i += 1)) -le 200 ]; do head -c 99999; done; cat; }} | {counting} read""",
                          "--place", "here", node=1)
        client.line()
        for turn in range(60):
            moves = "".join(f"{row['pid']} {chance.choice((1, 1, 2, 3))}\n"
                            for row in self.cluster.ask("ps", "--job", client.job))
            mover = self.start("migrate", "-")
            mover.send(moves)
            mover.process.stdin.close()
            if turn % 5 == 0:
                node = chance.choice((1, 2, 3))
                fault, mend = chance.choice(((("pause", node), ("resume", node)), (("partition", node), ("heal",))))
                self.cluster.admin(*fault)
                time.sleep(0.1)
                self.cluster.admin(*mend)
            mover.finish()
        self.write("enough", "")
        self.assertEndsWell(client)

    def test_a_writer_that_dies_with_its_node_closes_the_pipe_and_a_dead_home_does_not(self):
        # A dead home is no end of file if it had the bytes of a writer on another node.
        for home, other, flow, expected in ((1, ":", "head -c 1", "ended 0"),
                                            (4, "migrate 2; exec yes other", "grep -m 1 other", "ended 137")):
            self.cluster.await_all_up()
            client = self.job(f"""
                (migrate {home}
                 (/bin/echo first; ({other}) & migrate 4; exec yes) |
                     (head -n 1; migrate 1; {flow} >/dev/null; echo flowing; cat >/dev/null 2>&1; echo ended $?)) &
                wait""", "--place", "here", node=1)
            client.expect("flowing\n")
            self.cluster.admin("kill", 4)
            client.expect(expected)
            client.finish()
            self.cluster.admin("restart", 4)
        self.cluster.await_all_up()
