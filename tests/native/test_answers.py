"""The less common system calls give the answers that Linux gives."""
import errno
import os
import select
import shutil
import signal
import socket
import subprocess
import unittest
from pathlib import Path

from program_test import NOBODY, PYTHON, VP, ProgramTest, eventually, needs_root, programs_in, status_of

# Prints its PID, and then what its parent's death sends it.
ORPHAN = """
import ctypes, os, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
ctypes.CDLL(None).prctl(1, int(signal.SIGUSR1))
print(os.getpid(), flush=True)
print(signal.sigwait([signal.SIGUSR1]).name, os.getppid())
"""


class Answers(ProgramTest):
    def assertAsOnLinux(self, name):
        """The program checks itself. It runs on Linux, with its reads trapped, and with them left alone."""
        program = self.program(name)
        self.assertRan(subprocess.run([program], capture_output=True, text=True, cwd=self.cluster.files), 0, "ok\n")
        for script in (program, f"{program} </dev/null >said 2>&1; cat said"):
            self.assertRan(self.cluster.vp("run", "--place", "here", "-c", script), 0, "ok\n")

    def test_mutexes_that_name_their_owner(self):
        self.assertAsOnLinux("mutexes")

    def test_such_mutexes_are_held_and_fought_over_during_moves(self):
        for kind in ("1", "2", "3"):  # Inheriting priority, robust, and both.
            client = self.launch(self.program("mutexes"), kind)
            self.move(client.pid, 10)
            self.assertEndsWell(client)

    def test_a_robust_list_that_runs_in_a_circle_is_read_once(self):
        self.write("circle.py", """
import ctypes, os, threading, time
link = ctypes.c_size_t()
link.value = ctypes.addressof(link)
head = (ctypes.c_size_t * 3)(link.value, 0, 0)
print(os.getpid(), flush=True)
input()
for _ in range(50):
    threading.Thread(target=ctypes.CDLL(None).syscall, args=(273, head, ctypes.c_size_t(24))).start()  # set_robust_list
while len(os.listdir("/proc/self/task")) > 1:
    time.sleep(0.1)
print("ended", flush=True)
input()""")
        client = self.launch(PYTHON, "circle.py")
        program, = programs_in(self.cluster.files, "python")
        counts = Path(f"/proc/{status_of(program)['TracerPid'][0]}/io")
        if not counts.exists():
            self.skipTest("this kernel does not count reads")
        reads = lambda: int(counts.read_text().partition("syscr:")[2].split()[0])
        before = reads()
        client.send("\n")
        client.expect("ended\n")
        self.assertLess(reads() - before, 50 * 2048)  # A walk to the limit takes three reads for each of 2,048 links.
        client.send("\n")
        self.assertEqual(client.status(), 0)

    def test_what_signals_interrupt(self):
        self.assertAsOnLinux("interruptions")

    def test_calls_about_relatives(self):
        self.assertAsOnLinux("relatives")

    def test_a_calls_mask_holds_a_signal_back_through_moves(self):
        for call in "012":
            client = self.launch(self.program("interruptions"), call)
            eventually(lambda: self.cluster.states(client.pid) == {"sleeping"}, "it to sleep")
            self.move(client.pid)
            self.cluster.must("kill", "-s", "USR2", client.pid)
            self.move(client.pid, 2)
            self.cluster.must("kill", "-s", "USR1", client.pid)
            self.assertEndsWell(client)

    def test_a_blocked_group_signal_comes_before_the_end_of_file_that_it_causes(self):
        script = """
import os, select, signal
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGTERM])
output, input = os.pipe()
if os.fork() == 0:
    signal.pthread_sigmask(signal.SIG_UNBLOCK, [signal.SIGTERM])
    signal.pause()
os.close(input)
for _ in range(20):
    if os.fork() == 0:
        waiter = select.epoll()
        waiter.register(output)
        os.write(1, b"+")
        waiter.poll(600)
        os._exit(signal.SIGTERM not in signal.sigpending())
print(sum(os.wait()[1] == 0 for _ in range(21)))
"""
        for _ in range(5):
            client = self.start("run", "--place", "here", PYTHON, "-c", "import os; print(os.getpid(), flush=True)" + script)
            group = int(client.line())
            client.expect(r"\+{20}")
            self.cluster.must("kill", "-s", "TERM", "--", -group)
            self.assertEndsWell(client, r"\A20\n\Z")

    def launch_orphan(self, parents_node):
        self.write("orphan.py", ORPHAN)
        client = self.launch("-c", f"(migrate {parents_node}; {PYTHON} orphan.py & wait) & wait", node=1)
        for node in (3, 2, 1):
            self.cluster.must("migrate", client.pid, node)
        return client

    def test_a_moved_program_hears_that_its_parent_elsewhere_has_ended(self):
        client = self.launch_orphan(2)
        self.cluster.must("kill", "-s", "KILL", self.cluster.process(client.pid)["ppid"])
        client.expect("SIGUSR1 1\n")
        client.finish()  # Or the next test may find the program still here.

    def test_ctrl_c_during_a_move_lets_the_handler_finish(self):
        script = """
import os, signal, time
def clean_up(*_):
    os.write(1, b"cleaning\\n")
    os.read(0, 1)
    os.write(1, b"ok\\n")
    os._exit(0)
signal.signal(signal.SIGINT, clean_up)
scene = b"x" * (1 << 30)
print(os.getpid(), flush=True)
time.sleep(600)
"""
        client = self.launch("--grace", "60", PYTHON, "-c", script)
        home = self.cluster.process(client.pid)["node"]
        away = next(self.other_nodes(client.pid))
        move = self.start("migrate", client.pid, away)
        with self.assertRaises(subprocess.TimeoutExpired):
            move.process.wait(0.2)
        client.signal(signal.SIGINT)
        client.expect("cleaning\n")
        later_move = self.start("migrate", client.pid, away)
        with self.assertRaises(subprocess.TimeoutExpired):
            later_move.process.wait(3)
        self.assertEqual(self.cluster.process(client.pid)["node"], home)
        self.assertEndsWell(client)
        self.assertEqual((move.status(), later_move.status()), (1, 1))  # No such process: with no fault, nothing is retryable.


class OwnTerminal(ProgramTest):
    """A program drives a shell on a pseudo-terminal of its own, as expect and tmux do."""
    DRIVER = """
import os, re, signal, sys, time
for number in (signal.SIGINT, signal.SIGQUIT, signal.SIGHUP, signal.SIGTSTP):
    signal.signal(number, signal.SIG_DFL)
pid, terminal = os.forkpty()
if pid == 0:
    os.execlp("bash", "bash", "--norc")
def say(keys, answer):
    os.write(terminal, keys.encode())
    seen = b""
    while not re.search(answer.encode(), seen):
        seen += os.read(terminal, 999)
"""

    def drive(self, steps, expected):
        self.assertRan(self.cluster.vp("run", "--place", "here", PYTHON, "-c", self.DRIVER + steps), 0, expected, r"\A\Z")

    def test_its_keys_reach_the_foreground_group(self):
        self.drive("""
say("sh -c 'echo $((6 * 7)); exec sleep 600'\\n", "42")
assert os.tcgetpgrp(terminal) != pid
say("\\x1a", "Stopped")
say("kill -9 %1; sh -c 'echo $((7 * 7)) >/dev/tty; exec sleep 600' >/dev/null 2>&1\\n", "49")
say("\\x03", "")
say("echo status $?\\n", "status 130")
print("ok")""", "ok\n")

    def test_a_new_session_gets_it_by_opening_it_unless_it_asks_not_to(self):
        script = """
import os, signal
signal.signal(signal.SIGINT, signal.SIG_DFL)
for flags in (os.O_RDWR, os.O_RDWR | os.O_NOCTTY):
    master, slave = os.openpty()
    if (pid := os.fork()) == 0:
        os.setsid()
        opened = os.open(os.ttyname(slave), flags)
        try:
            os.write(os.open("/dev/tty", os.O_WRONLY), b"y")
        except OSError:
            os.write(opened, b"n")
            os._exit(0)
        while True:
            signal.pause()
    print(os.read(master, 1).decode())
    os.write(master, b"\\x03")
    print(os.waitpid(pid, 0)[1])"""
        self.assertRan(self.cluster.vp("run", "--place", "here", PYTHON, "-c", script), 0, "y\n2\nn\n0\n", r"\A\Z")

    def test_its_closing_hangs_up_the_session(self):
        self.drive("""
say("exec sh -c 'echo $((6 * 7)); exec sleep 600'\\n", "42")
os.close(terminal)
print(os.waitpid(pid, 0)[1])""", "1\n")

    def test_the_end_of_its_leader_hangs_up_the_foreground_group(self):
        self.drive("""
say("sh -c 'echo $((6 * 7)); exec sleep 600'\\n", "42")
os.kill(pid, signal.SIGKILL)
print(os.waitpid(pid, 0)[1])""", "9\n")


class ParentsNodeFails(ProgramTest):
    nodes = 4

    def test_a_program_hears_that_its_parent_has_died_with_its_node(self):
        client = Answers.launch_orphan(self, 4)
        self.cluster.admin("kill", 4)
        client.expect("SIGUSR1 1\n")
        client.finish()  # Or the next test may find the program still here.


class OwnersNodeFails(ProgramTest):
    nodes = 4

    def test_a_robust_mutex_is_handed_on_when_its_owner_dies_with_its_daemon(self):
        self.write("mutex.py", """
import ctypes, mmap, sys, time
libc, (role, inherits) = ctypes.CDLL(None), sys.argv[1:]
with open("mutex" + inherits, "a+b") as file:
    file.truncate(64)
    mutex = (ctypes.c_char * 64).from_buffer(mmap.mmap(file.fileno(), 64))
if role == "owner":
    kind = ctypes.create_string_buffer(8)
    libc.pthread_mutexattr_setpshared(kind, 1), libc.pthread_mutexattr_setrobust(kind, 1)
    libc.pthread_mutexattr_setprotocol(kind, int(inherits))
    libc.pthread_mutex_init(mutex, kind)
print("locking", flush=True)
print(libc.pthread_mutex_lock(mutex), flush=True)
time.sleep(600 if role == "owner" else 0)
""")
        # The owners' parents never wait, so they stay zombies.
        for inherits in "01":
            self.job(f"(migrate 4; exec {PYTHON} mutex.py owner {inherits}) & exec sleep 600", "--place", "here", node=1).expect("^0\n")
        waiters = [self.start("run", "--place", "here", PYTHON, "mutex.py", "waiter", inherits, node=2) for inherits in "01"]
        for waiter in waiters:
            waiter.expect("locking\n")
        self.assertEqual(select.select([waiter.fd for waiter in waiters], [], [], 1)[0], [], "a living owner's mutex was taken")
        self.cluster.admin("kill", 4)
        self.assertEqual([waiter.finish() for waiter in waiters], [(0, f"{errno.EOWNERDEAD}\n")] * 2)


class Refusals(ProgramTest):
    """What cannot work fails at once, and `vp run` says what it was."""

    def python(self, script, **how):
        return self.cluster.vp("run", "--place", "here", PYTHON, "-c", script, **how)

    def test_no_pid_of_the_cluster_can_be_one_of_the_machines(self):
        self.assertGreaterEqual(int(self.cluster.must("run", "-c", "echo $$", node=1)), 1 << 22)  # Linux's highest limit.

    def test_pkill_hits_no_stranger(self):
        name = f"stranger{os.getpid()}"
        stranger = subprocess.Popen([shutil.copy("/bin/sleep", self.cluster.files / name), "600"])
        self.addCleanup(lambda: (stranger.kill(), stranger.wait()))
        self.assertRan(self.cluster.vp("run", "pkill", "-x", name), 1, "")
        self.assertRan(self.cluster.vp("run", "bash", "-c", f"kill {stranger.pid}"), 1, "", "by its machine's PID")
        self.assertIsNone(stranger.poll())

    def test_the_message_does_not_wait_for_the_job_to_end(self):
        terminal = self.terminal(VP, "run", PYTHON, "-c", "import ctypes, time; ctypes.CDLL(None).ptrace(0, 0, 0, 0); time.sleep(600)")
        terminal.expect("cannot use ptrace")
        terminal.type("\x03")
        self.assertNotIn("cannot use ptrace", terminal.rest())

    def test_a_signal_to_all_processes(self):
        self.assertRan(self.python("import os, signal; os.kill(-1, signal.SIGURG)"), 0, "", "the others of its job")

    def test_ptrace(self):
        self.assertRan(self.python("import ctypes; print(ctypes.CDLL(None).ptrace(0, 0, 0, 0))"), 0, "-1\n", "python3 cannot use ptrace")

    def test_a_sibling_far_from_the_parent(self):
        clone = "import ctypes; print(ctypes.CDLL(None).syscall(56, 0x8011, 0, 0, 0, 0))"
        done = self.cluster.vp("run", "--place", "here", "-c", f"(migrate 2; exec {PYTHON} -c '{clone}'); :", node=1)
        self.assertRan(done, 0, "-1\n", "CLONE_PARENT")

    def test_a_stream_is_passed_only_within_the_job(self):
        with socket.socket(socket.AF_UNIX) as outsider:
            outsider.bind(str(self.cluster.files / "outsider"))
            outsider.listen()
            done = self.python("""
import os, socket
near, far = socket.socketpair()
socket.send_fds(near, [b"x"], [1])
os.write(socket.recv_fds(far, 1, 1)[1][0], b"ok\\n")
outside = socket.socket(socket.AF_UNIX)
outside.connect("outsider")
socket.send_fds(outside, [b"x"], [1])""")
        self.assertRan(done, 1, "ok\n", "cannot pass a stream")

    def test_a_32_bit_program(self):
        self.write("old.s", ".globl _start\n_start: mov $1, %eax\nxor %ebx, %ebx\nint $0x80\n")
        build = "as --32 old.s -o old.o && ld -m elf_i386 old.o -o old && ./old"
        if subprocess.run(build, shell=True, cwd=self.cluster.files).returncode != 0:
            raise unittest.SkipTest("this kernel runs no 32-bit programs")
        for command in (["./old"], ["env", "./old"]):
            self.assertRan(self.cluster.vp("run", *command), 126, "", "old is a 32-bit program")

    @needs_root
    def test_a_set_user_id_program(self):
        os.chmod(shutil.copy("/usr/bin/id", self.cluster.files / "id"), 0o4755)
        self.assertRan(self.cluster.vp("run", "./id", "-u", user=NOBODY), 0, f"{NOBODY}\n", "id is a set-user-ID program")
