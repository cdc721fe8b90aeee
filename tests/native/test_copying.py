"""A large program runs on while its memory is copied, and its copy has every word that it had."""
import contextlib
import ctypes
import os
import signal

from program_test import NOBODY, PYTHON, ProgramTest, eventually, needs_root, programs_in, status_of

RETRYABLE = 75
ALL_WAYS = ("store", "zero", "kernel", "drop", "map", "mremap", "mprotect", "fork", "file")

# Each line of its input is a statement, run with a large block of memory at hand. It prints what is `shown`.
OBEDIENT = """
import ctypes, mmap, os, resource, sys, time
libc = ctypes.CDLL(None)
block = bytearray(b"x") * (64 << 20)
def flags_of(memory):
    start = "%x-" % ctypes.addressof(ctypes.c_char.from_buffer(memory))
    lines = open("/proc/self/smaps").read().partition(start)[2].splitlines()
    return sorted({"dc", "dd", "wf", "lo", "hg"}.intersection(next(l for l in lines if l.startswith("VmFlags")).split()))
print(os.getpid(), flush=True)
for line in sys.stdin:
    shown = "done"
    exec(line)
    print(shown, flush=True)
"""


class Hold:
    """Stops an agent's main thread by ptrace. A plain SIGSTOP would last only until its lease was next renewed."""
    SEIZE, INTERRUPT, DETACH = 0x4206, 0x4207, 17

    def __init__(self, pid):
        self.pid = pid
        assert self.ptrace(self.SEIZE) == 0 and self.ptrace(self.INTERRUPT) == 0
        os.waitpid(pid, 0)

    def ptrace(self, request):
        return ctypes.CDLL(None).ptrace(request, self.pid, None, None)

    def release(self):
        if self.pid and self.ptrace(self.DETACH) != 0:
            os.waitpid(self.pid, 0)  # It has been killed.
        self.pid = None


class Copying(ProgramTest):
    def setUp(self):
        self.cluster.await_all_up()
        if any(row["moves"] != "live" for row in self.cluster.ask("nodes")):
            self.skipTest("this kernel cannot tell which pages a program has written")


class Changes(Copying):
    def assertSurvivesMoves(self, *ways, mib=48, moves=8, **how):
        client = self.launch(self.program("mutating"), mib, *ways, **how)
        for _ in range(moves):
            self.move(client.pid)
            client.send("check\n")
            self.assertEqual(client.line(), "ok")
        self.assertEndsWell(client)

    def ask(self, client, statement):
        client.send(statement + "\n")
        return client.line()

    def test_stores_by_the_program_and_by_the_kernel(self):
        self.assertSurvivesMoves("store", "zero", "kernel", "file")

    def test_reads_that_a_device_makes_straight_into_memory(self):
        client = self.launch(self.program("direct_reads"), "blocks")
        self.move(client.pid, 12)
        self.assertEndsWell(client)

    def test_dropped_pages(self):
        self.assertSurvivesMoves("store", "drop")

    def test_dropped_pages_of_a_file(self):
        self.assertSurvivesMoves("store", "drop", "file")

    def test_memory_that_is_mapped_anew(self):
        self.assertSurvivesMoves("store", "map", "file")

    def test_mremap(self):
        self.assertSurvivesMoves("store", "mremap", "file")

    def test_mremap_that_merges_mappings(self):
        self.assertSurvivesMoves("store", "mremap", mib=24, moves=30)

    def test_mprotect(self):
        self.assertSurvivesMoves("store", "mprotect", "file")

    def test_forks(self):
        self.assertSurvivesMoves("store", "fork")

    @needs_root
    def test_all_at_once_as_another_user(self):
        self.assertSurvivesMoves(*ALL_WAYS, user=NOBODY)

    def test_a_program_that_rewrites_its_memory_as_fast_as_it_can(self):
        self.assertSurvivesMoves("store", "frantic", mib=128, moves=3)

    def test_advice_and_locks_go_along(self):
        for advise, flags in (("m.madvise(mmap.MADV_DONTFORK)", "['dc']"), ("m.madvise(18)", "['wf']"),
                              ("m.madvise(mmap.MADV_DONTDUMP)", "['dd']"),
                              ("libc.mlock(ctypes.byref(ctypes.c_char.from_buffer(m)), 8192)", "['lo']")):
            client = self.launch(PYTHON, "-c", OBEDIENT)
            self.ask(client, f"m = mmap.mmap(-1, 8192, mmap.MAP_PRIVATE); {advise}")
            self.move(client.pid, 2)
            self.assertEqual(self.ask(client, "shown = flags_of(m)"), flags)

    def test_a_terabyte_that_is_hardly_used(self):
        client = self.launch(PYTHON, "-c", OBEDIENT)
        self.ask(client, "m = mmap.mmap(-1, 1 << 40, mmap.MAP_PRIVATE | 0x4000); m[1 << 39] = 7; m[:64 << 20] = bytes(64 << 20)")
        before = int(self.ask(client, "shown = open('/proc/self/statm').read().split()[1]"))
        self.move(client.pid)
        after = int(self.ask(client, "shown = open('/proc/self/statm').read().split()[1]"))
        self.assertLess(after, before - (60 << 8), "pages of zeros were copied")
        self.assertEqual(self.ask(client, "shown = m[1 << 39], m[5], block.count(b'x')"), f"(7, 0, {64 << 20})")

    def test_descriptors_directory_umask_and_limits_go_along(self):
        self.write("text", "0123456789")
        (self.cluster.files / "inside").mkdir()
        client = self.launch(PYTHON, "-c", OBEDIENT)
        self.ask(client, "f = os.open('text', os.O_RDONLY); os.read(f, 3); g = os.dup2(f, 77); r, w = os.pipe(); "
                         "os.write(w, b'kept'); os.chdir('inside'); os.umask(0o27); resource.setrlimit(7, (50, 60))")
        state = ("shown = [(fd, os.path.exists(f'/proc/self/fd/{fd}') and os.get_inheritable(fd)) for fd in "
                 "map(int, os.listdir('/proc/self/fd'))], os.getcwd(), os.umask(0o27), resource.getrlimit(7), os.getpid()")
        before = self.ask(client, state)
        self.move(client.pid, 2)
        self.assertEqual(self.ask(client, state), before)
        self.assertEqual(self.ask(client, "shown = os.read(f, 2), os.read(g, 2), os.read(r, 9)"), "(b'34', b'56', b'kept')")

    def test_more_descriptors_than_half_the_limit(self):
        self.write("text", "0123456789")
        for shrink in ("pass", "del block"):
            client = self.launch(PYTHON, "-c", OBEDIENT)
            self.ask(client, f"{shrink}; limit = resource.getrlimit(7)[1]; resource.setrlimit(7, (limit, limit)); "
                             "files = [os.open('text', os.O_RDONLY) for _ in range(min(12000, limit * 3 // 5))]; os.read(files[-1], 4)")
            self.move(client.pid)
            self.assertEqual(self.ask(client, "shown = os.read(files[0], 1), os.read(files[-1], 1)"), "(b'0', b'4')")


@needs_root
class Interruptions(Copying):
    """Each test holds a move from node 1 to node 2 half done, by stopping the destination's agent."""

    def setUp(self):
        super().setUp()
        program = self.program("mutating")
        eventually(lambda: not self.programs(), "earlier programs to go")
        self.client = self.job(f"trap : INT; migrate 1; exec 3<&0; (trap - INT; exec {program} 256 {' '.join(ALL_WAYS)} <&3) &"
                               "until wait $! || [ \"$WAIT_REASON\" ]; do :; done; echo $WAIT_REASON", "--place", "here", "--grace", 60)
        self.pid = int(self.client.line())
        while not self.hold_a_move():
            self.assertEqual(self.mover.status(), 0)
            self.cluster.must("migrate", self.pid, 1)

    def programs(self):
        return programs_in(self.cluster.files, "mutating")

    def copies(self):
        """Those that the source's agent does not trace, with their agent and their size in MiB."""
        for pid in self.programs():
            with contextlib.suppress(OSError, KeyError):
                status = status_of(pid)
                if int(status["TracerPid"][0]) not in (0, self.source_agent):
                    yield pid, int(status["TracerPid"][0]), int(status["RssAnon"][0]) >> 10

    def only_agent(self):
        agents = {agent for _, agent, _ in self.copies()}
        return len(agents) == 1 and agents.pop()

    def hold_a_move(self):
        """False if the move was too quick for us."""
        self.source_agent = None
        self.source_agent = eventually(self.only_agent, "earlier copies to go")
        self.mover = self.start("migrate", self.pid, 2)
        while self.mover.process.poll() is None:
            for self.copy, self.agent, size in self.copies():
                if size < 16:
                    continue
                self.hold = Hold(self.agent)
                self.addCleanup(self.hold.release)
                if int(status_of(self.copy)["RssAnon"][0]) >> 10 < 128:
                    return True
                self.hold.release()
                break
        return False

    def assertAnswers(self):
        self.client.send("check\n")
        self.assertEqual(self.client.line(), "ok")

    def assertCopyIsFreed(self):
        eventually(lambda: self.copy not in self.programs(), "the copy to go")

    def assertWholeOn(self, node):
        self.assertEqual(self.cluster.process(self.pid)["node"], node)
        self.assertAnswers()

    def test_it_runs_and_takes_signals_meanwhile(self):
        for _ in range(3):
            self.assertAnswers()
            self.cluster.must("kill", "-s", "USR1", self.pid)
            self.assertEqual(self.client.line(), "ok")
        self.hold.release()
        self.assertEqual(self.mover.status(), 0)
        self.assertWholeOn(2)

    def test_a_stop_meanwhile(self):
        self.cluster.must("kill", "-s", "STOP", self.pid)
        self.hold.release()
        self.assertEqual(self.mover.status(), 0)
        self.assertEqual(self.cluster.process(self.pid)["state"], "stopped")
        self.cluster.must("kill", "-s", "CONT", self.pid)
        self.assertWholeOn(2)

    def test_an_exec_starts_the_move_over(self):
        self.client.send("exec\n")
        eventually(lambda: self.cluster.process(self.pid)["command"].endswith("again"), "the exec")
        self.hold.release()
        self.assertEqual(int(self.client.line()), self.pid)
        self.assertEqual(self.mover.status(), 0)
        self.assertWholeOn(2)

    def test_an_exit_frees_the_copy(self):
        self.client.process.stdin.close()
        self.assertEqual(self.client.finish(), (0, "ok\nexited\n"))
        self.hold.release()
        self.assertEqual(self.mover.status(), 1)
        self.assertCopyIsFreed()

    def test_ctrl_c_reaches_the_handler(self):
        self.client.signal(signal.SIGINT)
        self.assertEqual(self.client.line(), "ok")
        self.hold.release()
        self.assertCopyIsFreed()

    def test_a_killed_destination_agent_leaves_it_at_the_source(self):
        os.kill(self.agent, signal.SIGKILL)
        self.hold.release()
        self.assertEqual(self.mover.status(), 1)
        self.assertWholeOn(1)
        self.cluster.must("migrate", self.pid, 2)
        self.assertWholeOn(2)

    def test_a_killed_copy_leaves_it_at_the_source(self):
        os.kill(self.copy, signal.SIGKILL)
        self.hold.release()
        self.assertEqual(self.mover.status(), 1)
        self.assertWholeOn(1)

    def test_a_destination_agent_that_stays_stopped_is_given_up(self):
        self.assertEqual(self.mover.status(), RETRYABLE)
        self.assertWholeOn(1)
        self.hold.release()
        self.assertCopyIsFreed()

    def test_a_source_agent_that_stays_stopped_is_given_up(self):
        source = Hold(self.source_agent)
        self.addCleanup(source.release)
        self.hold.release()
        self.assertEqual(self.mover.status(), RETRYABLE)
        self.assertCopyIsFreed()
        source.release()
        self.assertWholeOn(1)

    def test_a_killed_source_agent_leaves_no_copy_running(self):
        os.kill(self.source_agent, signal.SIGKILL)
        self.hold.release()
        self.assertEqual(self.client.line(), "killed by signal KILL")
        self.assertEqual(self.mover.status(), 1)
        self.assertCopyIsFreed()


@needs_root
class SmallMoves(ProgramTest):
    def test_a_destination_agent_that_stays_stopped_is_given_up(self):
        client = self.job(f"(migrate 2; exec {PYTHON} -c 'import os, time; print(0, flush=True); time.sleep(600)') &"
                          "migrate 1; exec dash -c 'echo $$; read line; echo $line'", "--place", "here")
        lines = sorted((client.line(), client.line()))
        resident, = programs_in(self.cluster.files, "python")
        hold = Hold(int(status_of(resident)["TracerPid"][0]))
        self.addCleanup(hold.release)
        self.assertEqual(self.cluster.vp("migrate", lines[1], 2).returncode, RETRYABLE)
        client.send("still here\n")
        self.assertEqual(client.line(), "still here")


class WithoutTracking(ProgramTest):
    def test_a_node_that_does_not_copy_ahead_says_so_and_moves_a_program_frozen(self):
        for config in self.cluster.folder.glob("**/*.toml"):
            if "node = 3\n" in config.read_text():
                config.write_text("copy_ahead = false\n" + config.read_text())
        self.cluster.admin("kill", 3)
        self.cluster.admin("restart", 3)
        eventually(lambda: self.cluster.vp("nodes", "--json").stdout.count("frozen"), "node 3 to return")
        self.cluster.await_all_up()
        self.assertEqual(self.cluster.ask("nodes")[2]["moves"], "frozen")
        client = self.launch(self.program("mutating"), 48, *ALL_WAYS)
        self.move(client.pid, 6)
        self.assertEndsWell(client)
