"""vp shell on a pseudo-terminal: editing, history and job control, while its processes move."""
import termios
import time
from pathlib import Path

from harness import VP, ClusterTest, eventually

CTRL_A, CTRL_C, CTRL_D, CTRL_Z, UP = "\x01", "\x03", "\x04", "\x1a", "\x1b[A"


class Shell(ClusterTest):
    def setUp(self):
        self.open()
        self.pid = int(self.ask("echo =$$", r"=(\d+)")[1])
        self.addCleanup(self.cluster.vp, "kill", "-s", "KILL", "--job", self.pid)

    def open(self):
        self.tty = self.terminal(VP, "shell", PS1="ready> ")
        self.prompt()

    def is_editing(self):
        return not termios.tcgetattr(self.tty.fd)[3] & termios.ICANON

    def prompt(self):
        self.tty.expect("ready> ")
        eventually(self.is_editing, "the line editor")

    def ask(self, keys, answer):
        self.tty.type(keys + "\n")
        match = self.tty.expect(answer)
        self.prompt()
        return match

    def process(self, command, state):
        rows = lambda: self.cluster.ask("ps", "--job", self.pid)
        return eventually(lambda: [row for row in rows() if (row["command"], row["state"]) == (command, state)],
                          f"{command} to be {state}")[0]

    def move(self, pid):
        self.cluster.must("migrate", pid, self.cluster.process(pid)["node"] % self.nodes + 1)

    def test_a_line_can_be_edited(self):
        self.ask(f"cho $((6 * 8\x7f7)){CTRL_A}e", r"^42$")

    def test_waiting_at_the_prompt_takes_no_processor_time(self):
        def ticks():
            fields = Path(f"/proc/{self.tty.pid}/stat").read_text().split()
            return int(fields[13]) + int(fields[14])
        before = ticks()
        time.sleep(1)
        self.assertLess(ticks() - before, 10)

    def test_history_lasts_from_one_shell_to_the_next(self):
        self.ask("echo $((n += 111))", "^111$")
        self.ask(UP, "^222$")
        self.tty.type(CTRL_D)
        self.assertEqual(self.tty.status(), 0)
        self.open()
        self.ask(UP, "^111$")

    def test_ctrl_c_at_the_prompt_drops_only_the_line(self):
        self.tty.type("exit 3")
        self.tty.expect("exit 3")
        self.tty.type(CTRL_C)
        self.prompt()
        self.ask("echo $((40 + 2))", "^42$")

    def test_lines_typed_ahead_all_run_in_order(self):
        self.tty.type("sleep 0.2; echo $((10 + 1))\nread x\nfor-read\necho $((10 + 2))-$x\n")
        self.tty.expect(r"11\n(.|\n)*12-for-read\n")

    def test_ctrl_c_ends_the_foreground_command_and_spares_the_background(self):
        self.ask("sleep 2000 &", r"\n")
        self.tty.type("sleep 1000\n")
        self.move(self.process("sleep 1000", "sleeping")["pid"])
        self.move(self.pid)
        self.tty.type(CTRL_C)
        self.prompt()
        self.ask("echo status $?", "^status 130$")
        self.process("sleep 2000", "sleeping")

    def test_ctrl_z_bg_and_fg(self):
        self.tty.type("sleep 1000\n")
        sleeper = self.process("sleep 1000", "sleeping")["pid"]
        self.tty.type(CTRL_Z)
        self.tty.expect("Stopped")
        self.prompt()
        self.move(sleeper)
        self.process("sleep 1000", "stopped")
        self.ask("bg", "sleep 1000")
        self.process("sleep 1000", "sleeping")
        self.move(sleeper)
        self.ask("jobs", r"Running.*sleep 1000")
        self.ask(f"kill -s STOP {sleeper}", r"\n")
        self.process("sleep 1000", "stopped")
        self.tty.type("fg\n")
        self.process("sleep 1000", "sleeping")
        self.tty.type(CTRL_C)
        self.prompt()
        self.assertIsNone(self.cluster.process(sleeper))

    def test_a_background_read_stops_until_fg(self):
        reader = self.ask('(read line; echo "<$line>") & echo =$!', r"=(\d+)")[1]
        eventually(lambda: self.cluster.process(reader)["state"] == "stopped", "SIGTTIN")
        self.move(reader)
        self.tty.type("fg\n")
        eventually(lambda: self.cluster.process(reader)["state"] == "sleeping", "the reader to resume")
        self.move(reader)
        self.ask("for the reader", "^<for the reader>$")

    def test_a_real_program_has_the_terminal(self):
        self.tty.type("tr a-z A-Z\n")
        eventually(lambda: len(self.cluster.ask("ps", "--job", self.pid)) == 2, "tr to start")
        self.tty.type("quiet\n" + CTRL_D)
        self.tty.expect("QUIET")
        self.prompt()

    def test_exit_gives_the_status_and_leaves_background_commands_running(self):
        self.ask("sleep 1000 &", r"\n")
        self.tty.type("exit 5\n")
        self.tty.expect(f"job {self.pid} goes on")
        self.assertEqual(self.tty.status(), 5)
        self.process("sleep 1000", "sleeping")

    def test_exit_gives_the_status_though_the_store_stalls(self):
        self.ask("sleep 1000 &", r"\n")
        self.cluster.admin("pause", "etcd1", "etcd2", "etcd3")
        self.tty.type("exit 5\n")
        time.sleep(1)
        self.cluster.admin("resume", "etcd1", "etcd2", "etcd3")
        self.assertEqual(self.tty.status(), 5)

    def test_a_shell_that_is_killed_leaves_the_terminal_as_it_was(self):
        self.cluster.must("kill", "-KILL", self.pid)
        self.tty.rest()
        self.assertFalse(self.is_editing())
        self.assertEqual(self.tty.status(), 137)


class EarlyCtrlZ(ClusterTest):
    """Ctrl-Z stops the command that was typed before it, however long the shell takes to hand over the terminal."""
    open, is_editing, prompt = Shell.open, Shell.is_editing, Shell.prompt

    def stop_after(self, command, meanwhile):
        self.tty.type(command + "\n")
        self.tty.expect(command + "\n")
        while self.is_editing():
            pass
        meanwhile(lambda: self.tty.type(CTRL_Z))
        self.tty.expect("Stopped")
        self.prompt()

    def stop_a_new_command(self):
        self.stop_after("sleep 1000", lambda press: press())

    def test_it_is_not_lost_after_fg(self):
        self.open()
        self.addCleanup(self.tty.hang_up)

        def in_a_pause(press):
            self.cluster.admin("pause", *range(1, self.nodes + 1))
            press()
            self.cluster.admin("resume", *range(1, self.nodes + 1))

        self.stop_a_new_command()
        for microseconds in range(0, 3000, 20):
            self.stop_after("fg", lambda press: (time.sleep(microseconds / 1e6), press()))
        self.stop_after("fg", in_a_pause)


class EarlyCtrlZUnderBash(EarlyCtrlZ):
    def open(self):
        self.tty = self.terminal(VP, "run", "bash", "--norc", PS1="ready> ")
        self.prompt()

    def stop_a_new_command(self):
        """As on Linux, a child of bash's ignores the key until it has begun."""
        self.tty.type("sh -c 'echo $((6 * 7)); exec sleep 1000'\n")
        self.tty.expect("42\n")
        self.tty.type(CTRL_Z)
        self.tty.expect("Stopped")
        self.prompt()
