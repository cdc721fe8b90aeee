"""vsh as its callers see it: descriptors, signals, statuses and the terminal."""
import ctypes
import os
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import PATIENCE, VSH, Terminal, eventually


def run(script, **options):
    return subprocess.run([VSH, "-c", script], capture_output=True, timeout=PATIENCE, **options)


class Descriptors(unittest.TestCase):
    def test_read_leaves_the_rest_of_a_pipe_for_the_caller(self):
        source, sink = os.pipe()
        os.write(sink, b"one\ntwo\n")
        self.assertEqual(run("read x; echo $x", stdin=source).stdout, b"one\n")
        self.assertEqual(os.read(source, 99), b"two\n")
        self.assertTrue(os.get_blocking(source))

    def test_further_descriptors_are_inherited_with_their_offsets(self):
        with tempfile.TemporaryFile(buffering=0) as file:
            file.write(b"caller\n")
            run(f"echo script >&{file.fileno()}", pass_fds=[file.fileno()])
            file.write(b"again\n")
            file.seek(0)
            self.assertEqual(file.read(), b"caller\nscript\nagain\n")

    def test_a_closed_descriptor_stays_closed(self):
        self.assertEqual(run("echo x || exit 9", preexec_fn=lambda: os.close(1)).returncode, 9)

    def test_a_fifo_waits_for_its_other_end_and_holds_up_nobody(self):
        with tempfile.TemporaryDirectory() as folder:
            os.mkfifo(f"{folder}/p")
            for script in ("{ read x <p; echo $x; } & sleep 0.1; echo hi >p; wait",
                           "echo hi >p & sleep 0.1; read x <p; echo $x"):
                self.assertEqual(run(script, cwd=folder).stdout, b"hi\n")

    def test_files_are_made_with_the_callers_umask(self):
        with tempfile.TemporaryDirectory() as folder:
            run(": >f", cwd=folder, umask=0o027)
            self.assertEqual(os.stat(f"{folder}/f").st_mode & 0o777, 0o640)


class Process(unittest.TestCase):
    def start(self, script, **options):
        shell = subprocess.Popen([VSH, "-c", script], stdin=subprocess.PIPE, stdout=subprocess.PIPE, **options)
        self.addCleanup(shell.__exit__, None, None, None)
        self.assertEqual(shell.stdout.readline(), b"up\n")
        return shell

    def test_it_ends_as_the_script_did(self):
        self.assertEqual(run("exit 42").returncode, 42)
        self.assertEqual(run("kill -TERM $$").returncode, -signal.SIGTERM)

    def test_a_signal_reaches_the_scripts_trap(self):
        shell = self.start("trap 'exit 5' USR1; echo up; read x")
        shell.send_signal(signal.SIGUSR1)
        self.assertEqual(shell.wait(PATIENCE), 5)

    def test_a_signal_ignored_by_the_caller_stays_ignored(self):
        done = run("kill -HUP $$; echo alive", preexec_fn=lambda: signal.signal(signal.SIGHUP, signal.SIG_IGN))
        self.assertEqual(done.stdout, b"alive\n")

    def test_a_closed_output_brings_sigpipe(self):
        shell = self.start("while :; do echo up; done")
        shell.stdout.close()
        self.assertEqual(shell.wait(PATIENCE), -signal.SIGPIPE)

    def test_it_returns_while_a_background_command_runs_on(self):
        shell = self.start("exec 3<&0; { read x <&3; echo $x; } & echo up; exit 3")
        self.assertEqual(shell.wait(PATIENCE), 3)
        self.assertEqual(shell.communicate(b"later\n", PATIENCE)[0], b"later\n")

    def test_its_status_survives_a_background_command_that_ends_before_it_is_heard(self):
        shell = self.start("echo up; read x; sleep 0.1 & exit 3")
        # A tracer holds the process that we know. SIGSTOP would stop the script too.
        ptrace, seize, interrupt, detach = ctypes.CDLL(None).ptrace, 0x4206, 0x4207, 17
        for request in (seize, interrupt):
            self.assertEqual(ptrace(request, shell.pid, None, None), 0)
        os.waitpid(shell.pid, 0)
        shell.stdin.write(b"go\n")
        shell.stdin.flush()
        back = Path(f"/proc/{shell.pid}/task/{shell.pid}/children").read_text().strip()
        eventually(lambda: ") Z " in Path(f"/proc/{back}/stat").read_text(), "the node to end")
        self.assertEqual(ptrace(detach, shell.pid, None, None), 0)
        self.assertEqual(shell.wait(PATIENCE), 3)

    def test_killing_it_ends_the_script(self):
        shell = self.start("echo up; read x; echo went on")
        shell.kill()
        shell.wait(PATIENCE)
        self.assertEqual(shell.communicate(b"go\n", PATIENCE)[0], b"")

    def test_killing_its_group_leaves_nothing_running(self):
        shell = self.start("echo up; sleep 999", start_new_session=True)
        os.killpg(shell.pid, signal.SIGKILL)
        self.assertEqual(shell.communicate(timeout=PATIENCE)[0], b"")


class OnATerminal(unittest.TestCase):
    def start(self, *command):
        self.terminal = Terminal(command, {"PS1": "ready> ", "PATH": os.defpath}, "/")
        self.addCleanup(self.terminal.close)

    def say(self, keys, expected):
        self.terminal.type(keys)
        self.terminal.expect(expected)

    def test_job_control_in_an_interactive_shell(self):
        self.start(VSH)
        self.say("", "ready> ")
        self.say("(echo $((1 + 1))up; read x; echo got $x; sleep 999)\n", "2up")
        self.say("\x1a", "ready> ")
        self.say("jobs\n", "Stopped")
        self.say("fg\nword\n", "got word")
        self.say("\x03", "ready> ")
        self.say("echo status $?\n", "status 130")

    def test_a_script_stops_and_continues_under_another_shell(self):
        self.start("dash", "-i")
        self.say(f"{VSH} -c 'echo $((1 + 1))up; read x; echo got $x; sleep 999'\n", "2up")
        self.say("\x1a", "Stopped")
        self.say("fg\nword\n", "got word")
        self.say("\x03", "ready> ")
        self.say("echo status $?\n", "status 130")
