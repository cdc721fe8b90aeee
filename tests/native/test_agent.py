"""A job's real programs share one agent on a node, and what befalls one of them, or it, gives no wrong answer."""
import os
import shutil
import signal
import subprocess
from pathlib import Path

from program_test import NOBODY, PYTHON, ProgramTest, eventually, needs_root
from rig import RigTest

# usage: stuck.py FILE THREADS. It writes from a page of the file that it has never touched.
STUCK_ON_PAGE = """
import mmap, os, signal, sys, threading, time
signal.signal(signal.SIGINT, signal.SIG_DFL)
pages = memoryview(mmap.mmap(os.open(sys.argv[1], os.O_RDONLY), 0, prot=mmap.PROT_READ))
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
for _ in range(int(sys.argv[2]) - 1):
    threading.Thread(target=time.sleep, args=(1000,), daemon=True).start()
print("mapped", os.getpid(), os.path.realpath("/proc/self/ns").split("/")[-2], file=sys.stderr, flush=True)
signal.sigwait([signal.SIGUSR1])
os.write(1, pages[4 << 20:(4 << 20) + 5])
"""

STUCK_IN_EXEC = """
import os, signal, sys
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
os.write(os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT), b"line")
print("opened", os.getpid(), os.path.realpath("/proc/self/ns").split("/")[-2], flush=True)
signal.sigwait([signal.SIGUSR1])
os.execv("/bin/echo", ["echo", "executed"])
"""

STUCK_IN_CLOSE = """
import os, signal, sys
signal.signal(signal.SIGINT, signal.SIG_DFL)
log = os.open(sys.argv[1], os.O_WRONLY | os.O_CREAT)
os.write(log, b"line")
print("opened", flush=True)
signal.pause()
"""

LISTENER = """
import os, signal
signal.signal(signal.SIGUSR1, lambda *_: os.write(1, b"heard\\n"))
signal.signal(signal.SIGINT, lambda *_: (os.write(1, b"cleaned up\\n"), os._exit(0)))
os.open(__file__, os.O_RDONLY)
os.write(1, b"listening %d\\n" % os.getpid())
while True:
    signal.pause()
"""

CHANGED_USER = f"""
import os, signal, time

def outcome(target, number):
    try:
        os.kill(target, number)
        return "allowed"
    except PermissionError:
        return "refused"

def sleeper():
    return os.fork() or time.sleep(1000)

os.setpgid(0, 0)
roots, (reader, writer) = sleeper(), os.pipe()
if os.fork() == 0:
    os.setresuid({NOBODY}, {NOBODY}, 0)
    print("saved root", outcome(roots, 0))
    os.seteuid(0)
    print("effective root", outcome(roots, 0))
    os.setuid({NOBODY})
    own = sleeper()
    print("root's", outcome(roots, signal.SIGKILL), "own", outcome(own, signal.SIGKILL), os.wait()[1])
    print("group", outcome(0, 0), flush=True)
    os.kill(0, signal.SIGTERM)
print("child", os.wait()[1])
os.kill(roots, signal.SIGUSR1)
print("root's", os.wait()[1])
"""

# Each line is a sender's right to signal a living process, a zombie, and the group that only that zombie is in.
SIGNAL_RULES = """
import ctypes, os, signal, struct, time

def child(ids, body):
    ready, done = os.pipe()
    pid = os.fork()
    if pid == 0:
        os.setpgid(0, 0)
        os.setresuid(*ids)
        os.close(done)
        body()
        os._exit(0)
    os.close(done)
    os.read(ready, 1)
    return pid

def outcome(target, number):
    try:
        os.kill(target, number)
        return "yes"
    except PermissionError:
        return "no"

def drop_capabilities():
    assert ctypes.CDLL(None).capset(struct.pack("Ii", 0x20080522, 0), bytes(24)) == 0

def leave_session():
    os.setpgid(0, os.getpgid(os.getppid()))
    os.setsid()

living, zombie = child((11, 12, 13), lambda: time.sleep(1000)), child((11, 12, 13), lambda: None)
os.waitid(os.P_PID, zombie, os.WEXITED | os.WNOWAIT)
senders = [(ids, int) for ids in ((11, 5, 5), (5, 11, 5), (5, 13, 5), (12, 12, 12), (5, 5, 11), (0, 5, 0), (5, 0, 5))]
for ids, prepare in senders + [((0, 0, 0), drop_capabilities), ((5, 5, 5), leave_session)]:
    def send():
        prepare()
        answers = [outcome(target, number) for number in (0, signal.SIGCONT) for target in (living, zombie, -zombie)]
        print(ids, *answers, flush=True)
    os.waitpid(child(ids, send), 0)
os.kill(living, signal.SIGKILL)
"""

FORGER = """
import ctypes, errno, os, signal, struct
libc, rt_sigqueueinfo, rt_tgsigqueueinfo = ctypes.CDLL(None, use_errno=True), 129, 297
signal.pthread_sigmask(signal.SIG_BLOCK, [signal.SIGUSR1])
child = os.fork()
if child == 0:
    got = signal.sigwaitinfo([signal.SIGUSR1])
    os._exit(0 if (got.si_code, got.si_pid, got.si_uid) == (-1, os.getppid(), os.getuid()) else 1)

def claiming(code):
    return struct.pack("iiiiii", signal.SIGUSR1, 0, code, 0, 1, 4321).ljust(128, b"\\0")

for code in (0, 0x80, -6):  # kill, the kernel and tkill.
    for target in ((rt_sigqueueinfo, child), (rt_tgsigqueueinfo, child, child)):
        assert libc.syscall(*target, signal.SIGUSR1, claiming(code)) < 0 and ctypes.get_errno() == errno.EPERM
assert libc.syscall(rt_sigqueueinfo, child, signal.SIGUSR1, claiming(-1)) == 0
print(os.wait()[1])
"""


def field_of(real_pid, name):
    with open(f"/proc/{real_pid}/status") as status:
        return next(line.split()[1] for line in status if line.startswith(name))


def stat_or_nothing(task):
    try:
        return (task / "stat").read_text()
    except OSError:
        return ""


class Agent(ProgramTest):
    @needs_root
    def test_a_program_that_its_user_may_not_read_fails_at_once_and_says_why(self):
        shutil.copy("/bin/echo", self.cluster.files / "closed")
        (self.cluster.files / "closed").chmod(0o711)
        for command in (["-c", "./closed ran"], ["dash", "-c", "./closed ran; exit $?"]):
            self.assertRan(self.cluster.vp("run", *command, user=NOBODY), 126, "", "may be executed but not read")
        self.assertRan(self.cluster.vp("run", "dash", "-c", "./closed ran; exit $?"), 0, "ran\n")

    @needs_root
    def test_a_program_that_would_close_its_memory_is_told_that_it_cannot(self):
        close = "import ctypes; print(ctypes.CDLL(None).prctl(4, 0, 0, 0, 0))"
        self.assertRan(self.cluster.vp("run", PYTHON, "-c", close, user=NOBODY), 0, "-1\n", "PR_SET_DUMPABLE")
        self.assertRan(self.cluster.vp("run", PYTHON, "-c", close), 0, "0\n", r"\A\Z")

    @needs_root
    def test_the_right_to_signal_follows_a_change_of_user(self):
        done = self.cluster.vp("run", "-c", '"$0" -c "$1"; true', PYTHON, CHANGED_USER)
        self.assertRan(done, 0, "saved root refused\neffective root allowed\nroot's refused own allowed 9\n"
                                "group allowed\nchild 15\nroot's 10\n")

    @needs_root
    def test_the_right_to_signal_is_the_kernels_for_sessions_zombies_and_capabilities(self):
        on_linux = subprocess.run([PYTHON, "-c", SIGNAL_RULES], capture_output=True, text=True, check=True,
                                  start_new_session=True).stdout  # Our own group may be outside our PID namespace.
        self.assertIn("(12, 12, 12) no no no yes yes yes", on_linux)
        self.assertRan(self.cluster.vp("run", "-c", '"$0" -c "$1"; true', PYTHON, SIGNAL_RULES), 0, on_linux)

    def test_a_signals_sender_cannot_be_forged(self):
        self.assertRan(self.cluster.vp("run", PYTHON, "-c", FORGER), 0, "0\n")

    def test_the_programs_of_a_killed_agent_read_no_end_of_file_and_are_reported_killed(self):
        client = self.job(f"""exec 3<&0
            (migrate 2; exec {PYTHON} -uc 'import os
os.write(1, b"real %s\\n" % os.path.realpath(b"/proc/self/ns").split(b"/")[-2]); os.read(0, 1); os.mkdir("failed")' <&3) &
            for i in $(seq 40); do (migrate 2; exec {self.program('endless_read')} <&3) & pids="$pids $!"; done
            for pid in $pids; do wait $pid; echo "$? $WAIT_REASON"; done >reasons
            migrate 2; sort -u reasons""",
                          "--place", "here", node=1)
        lines = [client.line() for _ in range(41)]
        real_pid = next(line.split()[1] for line in lines if line.startswith("real"))
        os.kill(int(field_of(real_pid, "TracerPid")), signal.SIGKILL)
        self.assertEqual(client.finish()[1], "137 killed by signal KILL\n")
        self.assertFalse((self.cluster.files / "failed").exists())


class StalledMountTest(RigTest):
    machines, rig_options = 1, {"nodes_each": 3, "nfs": True}

    def beside_a_listener(self, source, *arguments, then=""):
        """Starts a job with two programs on one node, and gives it and the PID of the one that listens."""
        (self.rig.plain / "stuck.py").write_text(source)
        (self.rig.plain / "listener.py").write_text(LISTENER)
        client = self.job(f"""trap : INT; migrate 2
            (trap - INT; exec {PYTHON} listener.py) &
            read -r line
            (trap - INT; exec {PYTHON} stuck.py {" ".join(map(str, arguments))} 2>&1) {then} & stuck=$!
            until wait $stuck || [ "$WAIT_REASON" ]; do :; done; reason=$WAIT_REASON; wait; echo $reason""",
                          "--place", "here", "--grace", 30, node=1, env={"PWD": str(self.rig.plain)})
        listener = int(client.expect(r"listening (\d+)\n")[1])
        client.send("\n")
        return client, listener

    def assertHears(self, client, listener):
        self.cluster.must("kill", "-s", "USR1", listener)
        self.assertEqual(client.line(), "heard")


class StalledExactMount(StalledMountTest):
    """Signals and input wait for no refresh here, so they can send a program into a call that stalls."""
    plan_options = ("--exact", "{files}")

    def stall_on_a_page(self, threads):
        scene = self.rig.files / f"scene-{self._testMethodName}"
        scene.write_bytes(bytes(4 << 20) + b"text\n" + bytes(4 << 20))
        client, listener = self.beside_a_listener(STUCK_ON_PAGE, scene, threads)
        stuck, real_pid = client.expect(r"mapped (\d+) (\d+)\n").groups()
        self.rig.stall()
        self.cluster.must("kill", "-s", "USR1", stuck)
        eventually(lambda: Path(f"/proc/{real_pid}/syscall").read_text().startswith("1 "), "the write to begin")
        self.assertHears(client, listener)
        return client

    def test_a_program_that_waits_for_a_page_in_a_write_to_a_shells_pipe_holds_up_no_other(self):
        reader = """| { trap 'echo reading; read -r line; echo "$line"; exit' USR2
            read -r line; echo "$line"; echo "reader $VPID"; while :; do sleep 0.05; done; }"""
        scene = self.rig.files / "scene-in-a-pipe"
        scene.write_bytes(bytes(4 << 20) + b"text\n" + bytes(4 << 20))
        client, listener = self.beside_a_listener(STUCK_ON_PAGE, scene, 1, then=reader)
        stuck, real_pid, reader = client.expect(r"mapped (\d+) (\d+)\nreader (\d+)\n").groups()
        self.rig.stall()
        self.cluster.must("kill", "-s", "USR1", stuck)
        eventually(lambda: Path(f"/proc/{real_pid}/wchan").read_text().startswith(("folio", "request", "fuse", "wait_on")),
                   "the write to wait for its page")
        self.cluster.must("kill", "-s", "USR2", reader)
        self.assertEqual(client.line(), "reading")
        tasks = Path(f"/proc/{field_of(real_pid, 'TracerPid')}/task")
        eventually(lambda: any(") D " in stat_or_nothing(task) for task in tasks.iterdir()), "the read to wait for the pipe")
        self.assertHears(client, listener)
        self.rig.unstall()
        self.assertEqual(client.line(), "text")

    def test_a_program_whose_exec_waits_for_a_close_keeps_no_other_from_moving(self):
        client, listener = self.beside_a_listener(STUCK_IN_EXEC, self.rig.files / "exec-log")
        stuck, real_pid = client.expect(r"opened (\d+) (\d+)\n").groups()
        self.rig.stall()
        self.cluster.must("kill", "-s", "USR1", stuck)
        eventually(lambda: Path(f"/proc/{real_pid}/wchan").read_text() == "request_wait_answer", "the exec to wait")
        self.cluster.must("migrate", listener, 3)
        self.assertHears(client, listener)
        self.rig.unstall()
        self.assertEqual(client.line(), "executed")

    def test_ctrl_c_ends_a_background_dash_that_is_in_the_middle_of_an_exec(self):
        """Its exec waits to close the copy that dash keeps of a redirected descriptor."""
        script = (f"exec 3<>{self.rig.files}/kept;"
                  "{ cd -P /proc/self/ns; echo $$ $PWD; cd /; read -r go; exec /bin/sleep 600; } 3>&-")
        client = self.start("run", "--place", "here", "--grace", 600, "bash", "-c", f"dash -c '{script}' <&0 & wait",
                            env={"PWD": str(self.rig.plain)})
        pid, real_pid = client.expect(r"(\d+) .*/(\d+)/ns\n").groups()
        self.rig.stall()
        client.send("\n")
        eventually(lambda: Path(f"/proc/{real_pid}/wchan").read_text() == "request_wait_answer", "the exec to wait")
        client.signal(signal.SIGINT)
        eventually(lambda: self.cluster.process(pid)["ppid"] == 1, "bash to end")
        self.rig.unstall()
        self.assertEqual(client.status(), 130)

    def test_a_program_that_waits_for_a_page_holds_up_no_other_and_yields_to_ctrl_c(self):
        client = self.stall_on_a_page(threads=1)
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish()[1], "cleaned up\nkilled by signal INT\n")

    def test_a_program_that_waited_for_a_page_goes_on_when_the_mount_does(self):
        client = self.stall_on_a_page(threads=3)
        self.rig.unstall()
        self.assertEqual(client.line(), "text")


class StalledMount(StalledMountTest):
    def signal_a_program_that_has_a_file_there(self):
        scene = self.rig.files / f"scene-{self._testMethodName}"
        scene.write_bytes(bytes(4 << 20) + b"text\n")
        client, listener = self.beside_a_listener(STUCK_ON_PAGE, scene, 1)
        stuck = client.expect(r"mapped (\d+) \d+\n")[1]
        self.rig.stall()
        self.cluster.must("kill", "-s", "USR1", stuck)
        self.assertHears(client, listener)
        return client

    def test_a_signal_that_waits_for_a_refresh_holds_up_neither_other_programs_nor_ctrl_c(self):
        client = self.signal_a_program_that_has_a_file_there()
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish()[1], "cleaned up\nkilled by signal INT\n")

    def test_a_signal_that_waited_for_a_refresh_arrives_when_the_mount_answers(self):
        client = self.signal_a_program_that_has_a_file_there()
        self.rig.unstall()
        self.assertEqual(client.line(), "text")

    def test_a_program_whose_exit_waits_for_a_close_holds_up_no_other(self):
        client, _ = self.beside_a_listener(STUCK_IN_CLOSE, self.rig.files / "log")
        client.expect("opened\n")
        self.rig.stall()
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish()[1], "cleaned up\nkilled by signal INT\n")
