"""A real program that is moved does what it would have done anyway."""
import itertools
import os
import signal
import subprocess

from program_test import NOBODY, PATIENCE, PYTHON, ProgramTest, eventually, needs_root

MOVES = 100

# Each prints its PID, and then works on each line of its input.
SHELL = """echo $$; sum=0; trap 'echo leaving $sum' EXIT
while read -r n; do
    i=0; while [ $i -lt 300 ]; do sum=$(( (sum * 31 + n + i) % 1000003 )) i=$((i + 1)); done
    echo "$n $(echo $sum | tr 0-9 a-j)"; (exit $n); echo $?
done"""
PYTHON_SCRIPT = """
import hashlib, os, subprocess, sys, threading
print(os.getpid(), flush=True)
digest = hashlib.sha256()
for line in sys.stdin:
    worker = threading.Thread(target=lambda: digest.update(line.encode() * 200_000))
    worker.start()
    echo = subprocess.check_output(["echo", line.strip()])
    worker.join()
    print(echo, digest.hexdigest())
"""
# `share` forks a child that has all that the caller has, or only a mapping, for as long as the caller lives.
HOLDER = """
import atexit, ctypes, fcntl, mmap, os, select, socket, sys
c, name = ctypes.CDLL(None), b"/vproc-test-%d" % int.from_bytes(os.urandom(6), "big")
def share(only=None):
    ready, lifeline = os.pipe(), os.pipe()
    if os.fork() == 0:
        os.dup2(lifeline[0], 0)
        os.closerange(3 if only else ready[0], 99)
        os.read(0, 1)
        os._exit(0)
    os.close(ready[1])
    os.read(ready[0], 1)
"""


def tells_semaphores():
    """Whether /proc says of what kind an eventfd is, as it does from Linux 6.5 on."""
    with open(os.eventfd(0)) as counter, open(f"/proc/self/fdinfo/{counter.fileno()}") as info:
        return "eventfd-semaphore" in info.read()


class Moves(ProgramTest):
    nodes = 4  # So that any one can be drained.

    def assertSameAfterMoves(self, *command, **how):
        lines = [f"{n}\n" for n in range(MOVES)]
        client = self.launch(*command, **how)
        for line, node in zip(lines, self.other_nodes(client.pid)):
            client.send(line)
            self.cluster.must("migrate", client.pid, node)
        client.process.stdin.close()
        on_linux = subprocess.check_output(command, input="".join(lines), text=True)
        self.assertEqual(client.finish(), (0, on_linux.partition("\n")[2]))

    def stop(self, client):
        """Not before it has answered the write of the PID, or the program would get no further than that."""
        announced = self.cluster.files / "announced"
        eventually(announced.exists, "the first write to return")
        announced.unlink()
        client.signal(signal.SIGSTOP)

    def launch_unanswered_write(self):
        client = self.launch(self.program("late_write"))
        self.stop(client)
        self.cluster.must("kill", "-s", "USR2", client.pid)
        writing = self.cluster.files / "writing"
        eventually(lambda: writing.exists() and self.cluster.states(client.pid) == {"sleeping"}, "it to write")
        writing.unlink()
        return client

    def test_dash(self):
        self.assertSameAfterMoves("dash", "-c", SHELL)

    def test_a_kernel_setting_that_is_being_read_goes_along(self):
        self.assertSameAfterMoves("dash", "-c", "echo $$; exec 5</proc/sys/kernel/ostype\n"
                                  "while read -r n; do :; done; cat <&5")

    def test_a_program_that_keeps_glancing_at_proc_is_given_a_moment_to_finish(self):
        client = self.launch(PYTHON, "-uc", """
import os, select, time
print(os.getpid())
while not select.select([0], [], [], 0.001)[0]:
    with open("/proc/meminfo"):
        time.sleep(0.001)
print("ok")""")
        nodes = itertools.islice(self.other_nodes(client.pid), 40)
        refusals = sum(self.cluster.vp("migrate", client.pid, node).returncode for node in nodes)
        self.assertLess(refusals, 8)  # It has the file open half the time, so a few moves may find it so every time.
        self.assertEndsWell(client)

    def test_bash(self):
        self.assertSameAfterMoves("bash", "-c", SHELL)

    def test_python(self):
        self.assertSameAfterMoves(PYTHON, "-c", PYTHON_SCRIPT)

    @needs_root
    def test_python_as_another_user(self):
        self.assertSameAfterMoves(PYTHON, "-c", PYTHON_SCRIPT, user=NOBODY)

    def test_every_kind_of_state_travels(self):
        client = self.launch(self.program("state"))
        self.move(client.pid, 10)
        self.assertEndsWell(client)

    def test_the_descriptors_of_an_event_loop_travel(self):
        kind = "semaphore" if tells_semaphores() else "counter"
        for ballast, user in ((0, None), (32, NOBODY if os.geteuid() == 0 else None)):  # The second is copied ahead.
            client = self.launch(self.program("event_files"), ballast, kind, user=user)
            self.move(client.pid, 5)
            self.assertEndsWell(client)

    def test_timers_lose_no_expiry_and_repeat_none(self):
        client = self.launch(self.program("timers"))
        self.move(client.pid, MOVES)
        self.assertEndsWell(client)

    def test_files_without_names_travel(self):
        for ballast, user in ((0, None), (32, NOBODY if os.geteuid() == 0 else None)):
            client = self.launch(self.program("nameless"), ballast, user=user)
            self.move(client.pid, 3)
            self.assertEndsWell(client)

    def test_timeout_still_ends_its_command(self):
        client = self.launch("sh", "-c", "echo $$; exec timeout 2 sleep 600")
        nodes = self.other_nodes(client.pid)
        while (moved := self.cluster.vp("migrate", "-", input=f"{client.pid} {next(nodes)}\n").stdout).endswith(" ok\n"):
            pass
        self.assertEqual((moved.split()[-1], client.status()), ("gone", 124))

    def test_a_stopped_program_stays_stopped(self):
        client = self.launch(self.program("state"))
        self.cluster.must("kill", "-s", "STOP", client.pid)
        self.move(client.pid, 2)
        self.assertEqual(self.cluster.process(client.pid)["state"], "stopped")
        self.cluster.must("kill", "-s", "CONT", client.pid)
        self.assertEndsWell(client)

    def test_a_write_is_not_cut_short(self):
        for call, moves in itertools.product(("write", "writev"), (7, self.nodes)):  # The second ends at the pipe.
            client = self.launch(self.program("long_write"), call)
            self.move(client.pid, moves)
            self.assertEndsWell(client)

    def test_a_write_is_not_cut_short_by_a_move_that_is_refused(self):
        for fifo in ("in", "out"):
            os.mkfifo(self.cluster.files / fifo)
        untrapped = "exec 3<&0; cat <&3 >in & cat out & exec 3<&- <in >out 2>&1;"  # It holds no stream of the cluster's.
        for call, before in itertools.product(("write", "writev"), ("", untrapped)):
            client = self.launch("-c", f"{before} {self.program('long_write')} {call} pinned")
            for _ in range(2):
                self.assertRan(self.cluster.vp("migrate", client.pid, next(self.other_nodes(client.pid))), 1, "", "socket")
            self.assertEndsWell(client)

    def test_scheduling_goes_with_a_program_that_is_placed(self):
        show = f"{PYTHON} -c 'import os; print(os.sched_getscheduler(0), os.sched_getaffinity(0))'"
        command = ["chrt", "--batch", 0, "taskset", "-c", min(os.sched_getaffinity(0)), "sh", "-c", f"{show}; " * 8]
        self.assertRan(self.cluster.vp("run", "--place", "random", *command), 0,
                       subprocess.check_output(map(str, command), text=True))

    def test_calls_that_a_stopped_client_has_not_answered_go_along_and_happen_once(self):
        client = self.launch(PYTHON, "-c", """
import os, select, threading, time
print(os.getpid(), flush=True)
open("announced", "w").close()
while not os.path.exists("client stopped"):
    time.sleep(0.01)
select.select([0], [], [], 0.01)
open("polled", "w").close()
heard = []
reader = threading.Thread(target=lambda: heard.append(os.read(0, 100)))
reader.start()
print(os.write(1, b"".join(b"%d\\n" % n for n in range(100_000))))
reader.join()
print(heard)""")
        self.stop(client)
        self.write("client stopped", "")
        eventually((self.cluster.files / "polled").exists, "select to time out")
        self.move(client.pid, 5)
        client.signal(signal.SIGCONT)
        client.send("typed")
        numbers = "".join(f"{n}\n" for n in range(100_000))
        self.assertEqual(client.finish(), (0, f"{numbers}{len(numbers)}\n[b'typed']\n"))

    def test_a_handler_does_not_take_over_an_unanswered_write(self):
        client = self.launch_unanswered_write()
        self.move(client.pid)
        self.cluster.must("kill", "-s", "USR1", client.pid)
        self.move(client.pid, 2)
        client.signal(signal.SIGCONT)
        self.assertEndsWell(client, r"\A(first\nhandler|handler\nfirst)\nok\n\Z")

    def test_sigterm_ends_a_program_whose_write_is_unanswered(self):
        client = self.launch_unanswered_write()
        self.cluster.must("kill", client.pid)
        eventually(lambda: self.cluster.process(client.pid) is None, "it to end")
        client.signal(signal.SIGCONT)
        self.assertEqual(client.status(), 128 + signal.SIGTERM)

    def test_a_pipeline_at_full_speed_loses_nothing_while_its_stages_move_and_stop(self):
        self.write("numbers.py", """
import itertools, os
for n in itertools.takewhile(lambda _: not os.path.exists("enough"), itertools.count()):
    line = b"%d\\n" % n * (n % 7 * 500 + 1)
    assert os.write(1, line) == len(line)""")
        check = '$1 != $2 % 7 * 500 + 1 || $2 != NR - 1 { print "bad", $0 } END { if (NR > 100) print "ok" }'
        client = self.job(f"{PYTHON} -I numbers.py | cat | uniq -c | awk '{check}'")
        for _ in range(30):
            rows = self.cluster.ask("ps", "--job", client.job)
            self.cluster.vp("migrate", "-", input="".join(f"{r['pid']} {r['node'] % self.nodes + 1}\n" for r in rows))
            for name in ("STOP", "CONT"):
                self.cluster.must("kill", "-s", name, "--job", client.job)
        self.write("enough", "")
        self.assertEndsWell(client)

    def test_long_writes_at_full_speed_are_not_repeated_by_a_writer_that_comes_back_to_its_pipe(self):
        for shell in (["bash"], []):
            client, writer = self.start_counting(*shell)
            home, away = self.cluster.process(writer)["node"], next(self.other_nodes(writer))
            for node in (away, home) * MOVES:
                self.cluster.must("migrate", writer, node)
            self.finish_counting(client)

    def test_a_vforks_child_that_is_stopped_stays_and_can_be_continued(self):
        client = self.launch(self.program("slow_vfork"))
        self.cluster.must("kill", "-s", "STOP", client.pid)
        move = self.start("migrate", client.pid, self.cluster.process(client.pid)["node"] % self.nodes + 1)
        self.assertEqual(move.status(), 1)
        self.cluster.must("kill", "-s", "CONT", client.pid)
        self.write("go", "")
        client.expect(r"\A(?=ok\n)", patience=10)
        self.assertEndsWell(client)

    def test_sleeps_end_neither_early_nor_never(self):
        client = self.launch(self.program("sleeps"))
        nodes = itertools.cycle(range(1, self.nodes + 1))
        eventually(lambda: "gone" in self.cluster.vp(
            "migrate", "-", input="".join(f"{client.pid} {next(nodes)}\n" for _ in range(6))).stdout, "it to end")
        self.assertEndsWell(client)

    def test_signals_reach_the_handler_once_each_and_in_order_while_both_ends_move(self):
        client = self.launch(self.program("signal_order"))
        sender = int(client.line())
        for _, here, there in zip(range(MOVES), self.other_nodes(client.pid), self.other_nodes(sender)):
            moves = self.cluster.must("migrate", "-", input=f"{client.pid} {here}\n{sender} {there % self.nodes + 1}\n")
            self.assertEqual(moves.count(" ok"), 2, moves)
        self.assertEndsWell(client, r"\Aok \d+\n\Z")

    def test_forks_kills_and_exits_race_with_moves(self):
        client = self.launch(self.program("fork_storm"))
        for _ in range(MOVES):
            rows = self.cluster.ask("ps", "--job", client.pid)
            moves = self.cluster.vp("migrate", "-", input="".join(f"{r['pid']} {r['node'] % self.nodes + 1}\n" for r in rows))
            self.assertNotRegex(moves.stdout, "refused|retry", moves.stderr)
        self.assertEndsWell(client)

    def test_execs_race_with_moves(self):
        self.write("again", 'if read -r _ <stop; then echo ok; else exec dash again; fi')
        self.write("stop", "")
        client = self.launch("dash", "-c", "echo $$; exec dash again")
        self.move(client.pid, MOVES)
        self.write("stop", "now\n")
        self.assertEndsWell(client)

    def test_a_large_heap(self):
        client = self.launch(PYTHON, "-uc", """
import hashlib, os, sys
heap = bytearray(os.urandom(1 << 20)) * 200
before = hashlib.md5(heap).digest()
print(os.getpid())
sys.stdin.read()
print("ok" if hashlib.md5(heap).digest() == before else "changed")""")
        self.move(client.pid, 2)
        self.assertEndsWell(client)

    def test_what_cannot_move_is_refused_with_the_reason_and_runs_on(self):
        for reason, holding in {
            "a socket": "socket.socket()",
            "a socket .* another process": "socket.socketpair(); share(); held[1].close()",
            "descriptors on their way": "socket.socketpair(); socket.send_fds(held[0], [b'x'], [os.eventfd(0)])",
            "shared memory": "mmap.mmap(-1, 4096); share()",
            "shared memory .*/dev/shm/sem": "c.sem_open(name, os.O_CREAT, 0o600, 0); atexit.register(c.sem_unlink, name)",
            "memfd:shared": "os.memfd_create('shared'); share()",
            "memfd:mapped": "os.memfd_create('mapped'); os.write(held, b'x'); m = mmap.mmap(held, 1); share(m); m.close()",
            "the destination has only": "os.memfd_create('vast'); os.truncate(held, 1 << 44);"
                                        "m = mmap.mmap(held, 0, mmap.MAP_PRIVATE, mmap.PROT_READ)",
            "/proc/meminfo": "open('/proc/meminfo')",
            "inotify": "c.inotify_init()",
            "a lock on .*/locked": "open('locked', 'w'); fcntl.flock(held, fcntl.LOCK_EX)",
            "the device /dev/ptmx": "os.openpty()",
            "shares anon_inode:.eventpoll": "select.epoll(); share()",
            "one-shot": "select.epoll(); r, w = os.pipe(); os.write(w, b'x');"
                        "held.register(r, select.EPOLLIN | select.EPOLLONESHOT); held.poll(); os.read(r, 1)",
            **({} if tells_semaphores() else {"may be a semaphore": "os.eventfd(1, os.EFD_SEMAPHORE)"}),
            **({"its user or group": f"os.setgid({NOBODY})"} if os.geteuid() == 0 else {}),
        }.items():
            with self.subTest(reason):
                client = self.launch(PYTHON, "-uc", HOLDER +
                                     f"held = {holding}\nprint(os.getpid()); sys.stdin.read(); print('ok')")
                node = next(self.other_nodes(client.pid))
                self.assertRan(self.cluster.vp("migrate", client.pid, node), 1, stderr=reason)
                self.assertEndsWell(client)

    def test_a_drain_keeps_a_shared_offset_shared(self):
        client = self.launch(PYTHON, "-uc", """
import os, sys
log = os.open("log", os.O_WRONLY | os.O_CREAT)
print(os.getpid())
child = os.fork()
if not child:
    print("forked")
sys.stdin.read()
if child:
    os.wait()
os.write(log, b"parent " if child else b"child ")
if child:
    print(open("log").read())""")
        client.expect("forked\n")
        node = self.cluster.process(client.pid)["node"]
        self.addCleanup(self.cluster.must, "undrain", node)
        self.cluster.must("drain", node)
        self.assertEndsWell(client, "child parent")

    def start_counting(self, *shell, **how):
        """Gives the client and the writer's PID."""
        counting = self.program("counting")
        (self.cluster.files / "enough").unlink(missing_ok=True)
        client = self.start("run", "--place", "here", *shell, "-c",
                            f"exec 3>&1; {counting} write 1000000 2>&3 | cat | {counting} read", **how)
        return client, int(client.line())

    def finish_counting(self, client):
        enough = self.write("enough", "")
        self.assertEndsWell(client)
        enough.unlink()

    def test_a_drain_takes_pipes_out_of_the_kernel_at_full_speed(self):
        for shell in (["bash"], []) * 2:
            self.cluster.await_all_up()
            client, writer = self.start_counting(*shell, node=4)
            node = self.cluster.process(writer)["node"]
            self.cluster.must("drain", node)
            self.cluster.admin("kill", node)
            self.finish_counting(client)
            self.cluster.admin("restart", node)
            self.cluster.must("undrain", node)

    def test_drain_names_a_program_that_cannot_move(self):
        client = self.launch(PYTHON, "-uc", "import os, socket, sys\nheld = socket.socket()\n"
                             "print(os.getpid()); sys.stdin.read(); print('ok')")
        node = self.cluster.process(client.pid)["node"]
        self.addCleanup(self.cluster.must, "undrain", node)
        done = self.cluster.vp("drain", node, timeout=PATIENCE)
        self.assertNotEqual(done.returncode, 0)
        self.assertRegex(done.stdout + done.stderr, rf"{client.pid}.*socket")
        self.assertEndsWell(client)
