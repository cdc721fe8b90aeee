"""Programs that read and write a great deal: what passes the filter, and output that is written behind."""
import contextlib
import itertools
import os
import random
import signal
import subprocess
import threading
import time

from program_test import VP, ProgramTest, eventually

WAYS = "dup2 open enlarged handler thread sandbox signalfd".split()


def numbers(count):
    return "".join(f"{n}\n" for n in range(1, count + 1))


class Bulk(ProgramTest):
    nodes = 4

    def merged(self, script, *options):
        """Starts a job whose stdout and stderr are one pipe."""
        process = subprocess.Popen([VP, "run", "--place", "here", *options, "-c", script], cwd=self.cluster.files,
                                   env=self.cluster.environment(1), stdin=subprocess.DEVNULL, stdout=subprocess.PIPE,
                                   stderr=subprocess.STDOUT, text=True)
        self.addCleanup(process.stdout.close)
        self.addCleanup(process.wait)
        self.addCleanup(process.kill)
        return process

    def assertSameText(self, got, expected):
        if got != expected:
            at = next((i for i, (a, b) in enumerate(zip(got, expected)) if a != b), min(len(got), len(expected)))
            self.fail(f"at byte {at}: {got[max(at - 20, 0):at + 200]!r} in place of {expected[max(at - 20, 0):at + 40]!r}")

    def shuffle(self, job, turns, nodes=(1, 2, 3)):
        chance = random.Random(1)
        for _ in range(turns):
            moves = "".join(f"{row['pid']} {chance.choice(nodes)}\n" for row in self.cluster.ask("ps", "--job", job))
            self.cluster.vp("migrate", "-", input=moves)

    def test_a_stream_that_takes_a_real_descriptors_place_is_not_bypassed(self):
        script = f"for way in {' '.join(WAYS)}; do {self.program('replacing')} $way || exit; done"
        lines = "".join(f"{way}\n" for way in WAYS)
        for shell in ((), ("bash",)):
            done = self.cluster.vp("run", "--place", "here", *shell, "-c", script, input=lines)
            self.assertEqual((done.returncode, done.stderr), (0, lines))

    def test_nor_is_a_terminal(self):
        terminal = self.terminal(VP, "run", str(self.program("replacing")), "dup2")
        terminal.type("typed\n")
        terminal.expect(r"typed\s+typed")
        self.assertEqual(terminal.status(), 0)

    def test_bashs_pipeline_loses_nothing_as_its_pipes_become_streams_and_pipes_again(self):
        counting = self.program("counting")
        self.addCleanup((self.cluster.files / "enough").unlink, missing_ok=True)
        client = self.job(f"exec bash -c '{counting} write 70000 2>&3 | cat | tr a a | {counting} read' 3>&1",
                          "--place", "here", node=1)
        client.line()
        self.shuffle(client.job, 40, (1, 1, 1, 2, 3))
        self.write("enough", "")
        self.assertEndsWell(client)

    def test_output_comes_before_what_it_caused(self):
        chatter = f"{self.program('chatter')} 300"
        for script in (
            f"(migrate 2; exec {chatter} exit); echo after",
            f"bash -c '{chatter} exit; echo after'",
            f"trap 'echo after' USR1; (migrate 2; exec {chatter} kill $$) & wait; wait",
            f"(migrate 2; {chatter} poke 3>&1 >&4 | (migrate 3; read x; echo after)) 4>&1",
            f"(migrate 2; {chatter} poke 3>&1 >&4 | (read x; echo after)) 4>&1",
            f"(migrate 2; bash -c '{chatter} poke 3>&1 >&4 | (read x; echo after)') 4>&1",
            f"{{ (migrate 2; exec {chatter} poke 3>&1 >&4) | (read x; echo after); }} 4>&1",
        ):
            with self.subTest(script):
                process = self.merged(f"for round in 1 2 3 4 5 6 7 8; do {script}; done")
                self.assertSameText(process.communicate(timeout=120)[0], (numbers(300) + "after\n") * 8)

    def test_output_stays_in_order_while_its_writer_moves(self):
        process = self.merged(f"echo $$; exec {self.program('chatter')} 1000000000 exit")
        job, got = int(process.stdout.readline()), []
        reader = threading.Thread(target=lambda: got.append(process.stdout.read()))
        reader.start()
        self.shuffle(job, 40)
        self.cluster.must("kill", "-s", "KILL", job)
        reader.join()
        self.assertSameText(got[0], numbers(got[0].count("\n")))

    def test_a_crash_leaves_whole_writes_in_order_and_none_after_the_report(self):
        process = self.merged(f"exec 3>&2 2>/dev/null; (migrate 4; exec {self.program('chatter')} 1000000000 exit 2>&3); echo ended $?")
        got = "".join(process.stdout.readline() for _ in range(5000))
        self.cluster.admin("kill", 4)
        got += process.stdout.read()
        self.cluster.admin("restart", 4)
        self.cluster.await_all_up()
        before, after = got.split("ended 137\n")
        self.assertSameText(before, numbers(before.count("\n")))
        self.assertNotRegex(after, r"(?m)^\d+$")

    def test_a_trickle_gets_sigpipe(self):
        process = self.merged(f"exec {self.program('chatter')} 3000 trickle")
        for _ in range(3010):
            process.stdout.readline()
        process.stdout.close()
        self.assertEqual(process.wait(10), 128 + signal.SIGPIPE)

    def test_a_reader_that_takes_nothing_blocks_the_writer(self):
        client = self.job("head -c 20M /dev/zero; : >finished")
        time.sleep(2)
        self.assertFalse((self.cluster.files / "finished").exists())
        status, output = client.finish()
        self.assertEqual((status, len(output)), (0, 20 << 20))

    @contextlib.contextmanager
    def silent_client(self, script):
        """The script runs `talk`, which prints until just after there is a file "hush". It ends by making the file "seen"."""
        for name in ("hush", "seen"):
            (self.cluster.files / name).unlink(missing_ok=True)
        self.write("talk", '#!/bin/dash\necho $$; while [ ! -e hush ]; do echo $((i += 1)); done\n'
                           'echo $((i += 1)); eval "$1"', 0o755)
        client = self.job(f"exec 2>/dev/null 4>&1; {script}", "--place", "here", node=1)
        talker = int(client.line())
        got = "".join(client.line() + "\n" for _ in range(2000))
        client.signal(signal.SIGSTOP)
        try:
            os.waitid(os.P_PID, client.process.pid, os.WSTOPPED)
            yield talker
        finally:
            client.signal(signal.SIGCONT)
        status, rest = client.finish()
        self.assertSameText(got + rest, numbers((got + rest).count("\n")))
        self.assertEqual((status, (self.cluster.files / "seen").exists()), (0, True))

    def test_nothing_that_follows_output_is_seen_while_the_client_is_silent(self):
        for script in (
            "(migrate 2; exec ./talk); : >seen",
            "trap ': >seen' USR1; (migrate 2; exec ./talk \"kill -USR1 $$\") & wait; wait",
            "(migrate 2; ./talk 'echo >&3' 3>&1 >&4 | (migrate 3; read x; : >seen))",
            "(migrate 2; ./talk 'echo >&3' 3>&1 >&4 | (read x; : >seen))",
            "(migrate 2; ./talk 3>&1 >&4 | (migrate 3; read x; : >seen))",
            "(migrate 2; ./talk 'echo >&3' 3>&1 >&4 | (/bin/true; migrate 3; read x; : >seen))",
        ):
            with self.subTest(script), self.silent_client(script):
                self.write("hush", "")
                time.sleep(1.2)
                self.assertFalse((self.cluster.files / "seen").exists())

    def test_a_silent_client_holds_up_neither_a_move_nor_sigkill(self):
        with self.silent_client("(migrate 2; exec ./talk); : >seen") as talker:
            self.cluster.must("migrate", talker, 3)
            self.cluster.must("kill", "-s", "KILL", talker)
            eventually(lambda: self.cluster.process(talker) is None, "its parent to collect it")

    def test_a_silent_client_holds_up_no_other_programs_exit(self):
        script = "migrate 2; ./talk & (bash -c 'until [ -e hush ]; do sleep 0.05; done; sleep 1'; : >seen) & wait"
        with self.silent_client(script):
            self.write("hush", "")
            eventually((self.cluster.files / "seen").exists, "the other program to end")

    def test_a_silent_client_holds_up_nobody_who_sends_sigkill(self):
        victim = "(sleep 600 & echo $! >victim; wait; : >seen) & until [ -s victim ]; do :; done"
        killer = "bash -c 'until [ -e hush ]; do :; done; kill -KILL '$victim"
        with self.silent_client(f"migrate 2; {victim}; read victim <victim; ./talk 3>&1 >&4 | {killer}; wait"):
            self.write("hush", "")
            eventually((self.cluster.files / "seen").exists, "the victim to be collected")

    def test_a_silent_client_holds_up_no_drain_while_the_answer_to_a_read_waits(self):
        """After /bin/true, the pipe may have a real reader on node 2, so a read of it cannot be undone."""
        writer = "{ until [ -e ready ]; do :; done; ./talk 'echo hello >&3' 3>&1 >&4; }"
        reads = ": >ready; read x; echo $x >seen"
        for reader, node in itertools.product((reads, f"exec bash -c '{reads}'"), (3, 2)):
            with self.subTest(reader=reader, node=node):
                (self.cluster.files / "ready").unlink(missing_ok=True)
                with self.silent_client(f"(migrate 2; {writer} | (/bin/true; migrate 3; {reader}))"):
                    self.write("hush", "")
                    time.sleep(1)
                    try:
                        self.cluster.must("drain", node)
                    finally:
                        self.cluster.must("undrain", node)
                    if node == 3:
                        self.assertFalse((self.cluster.files / "seen").exists())
                self.assertEqual((self.cluster.files / "seen").read_text(), "hello\n")

    def test_a_silent_client_holds_up_no_drain_while_a_signal_waits(self):
        talk = 'exec ./talk "kill -USR1 $$ || echo failed >>seen"'
        script = f"trap 'echo got >>seen' USR1; (migrate 2; {talk}) & wait; wait"
        with self.silent_client(script):
            self.write("hush", "")
            time.sleep(1)
            self.addCleanup(self.cluster.must, "undrain", 2)
            self.cluster.must("drain", 2)
            self.assertFalse((self.cluster.files / "seen").exists())
        self.assertEqual((self.cluster.files / "seen").read_text(), "got\n")
