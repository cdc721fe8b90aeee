"""Real programs are members of the cluster: IDs, descriptors, placement and job control."""
import ctypes
import itertools
import os
import shutil
import signal
import subprocess
import time

from program_test import NOBODY, PYTHON, VP, VSH, ProgramTest, eventually, needs_root


class Hosting(ProgramTest):
    def bash(self, script, place="random", **how):
        return self.cluster.vp("run", "--place", place, "bash", "-c", script, **how)

    def test_the_process_calls_mean_what_they_do_on_linux(self):
        family = self.program("family")
        self.assertRan(subprocess.run([family], capture_output=True, text=True), 0, "ok\n")
        self.assertRan(subprocess.run([VSH, "-c", family], capture_output=True, text=True), 0, "ok\n")
        for place in ("here", "random"):
            self.assertRan(self.cluster.vp("run", "--place", place, family), 0, "ok\n")

    def test_a_placed_program_is_named_after_its_script_or_link(self):
        self.write("frame.sh", "#!/bin/sh\nread name </proc/self/comm; echo $name\n")
        script = "chmod +x frame.sh; ln -s /bin/cat show; for i in 1 2 3 4; do ./frame.sh; ./show /proc/self/comm; done"
        self.assertRan(self.bash(script), 0, "frame.sh\nshow\n" * 4)

    def test_blocked_signals_are_read_and_discarded_as_on_linux(self):
        blocked = self.program("blocked")
        self.assertRan(subprocess.run([blocked], capture_output=True, text=True), 0, "ok\n")
        # With no stream of the cluster's, its reads are not trapped to begin with.
        for script in (blocked, f"{blocked} </dev/null >said 2>&1; cat said"):
            self.assertRan(self.cluster.vp("run", "--place", "here", "-c", script), 0, "ok\n")

    def test_script_sees_its_child_end(self):
        for rest in ("", "</dev/null >/dev/null 2>&1"):
            self.assertRan(self.cluster.vp("run", "-c", f"script -qec 'exit 3' /dev/null {rest}"), 3)

    def test_a_program_cannot_act_on_a_process_of_the_host(self):
        victim = subprocess.Popen(["sleep", "600"])
        self.addCleanup(lambda: (victim.kill(), victim.wait()))
        script = f"""
import os, resource, signal
pid = {victim.pid}
for call in (lambda: os.kill(pid, 9), lambda: os.killpg({os.getpgrp()}, 0), lambda: os.getpgid(pid),
             lambda: os.setpriority(os.PRIO_PROCESS, pid, 19), lambda: os.sched_setaffinity(pid, [0]),
             lambda: resource.prlimit(pid, resource.RLIMIT_CORE, (0, 0)), lambda: os.pidfd_open(pid)):
    try:
        print("succeeded", call())
    except OSError:
        pass
"""
        self.assertRan(self.cluster.vp("run", PYTHON, "-c", script), 0, "")
        self.assertIsNone(victim.poll())

    def test_a_program_does_not_inherit_its_daemons_scheduling_policy(self):
        policy = "import os; print(os.sched_getscheduler(0) == os.SCHED_OTHER)"
        self.assertRan(self.cluster.vp("run", PYTHON, "-c", policy), 0, "True\n")

    def test_a_status_says_whether_a_core_was_dumped(self):
        command = [PYTHON, "-c", "import os\nfor size in ('0', '$(ulimit -Hc)'):\n"
                   "    print(os.system(f'ulimit -c {size}; exec sh -c \"kill -QUIT $$\"'))"]
        on_linux = subprocess.check_output(command, cwd=self.cluster.files, text=True)
        self.assertRan(self.cluster.vp("run", "--place", "random", *command), 0, on_linux)

    def test_a_signal_interrupts_only_a_call_that_waits(self):
        client = self.start("run", self.program("ticking"))
        self.assertEqual(client.finish(), (0, "ab" * 2000 + "ok\n"))

    def test_nothing_is_read_ahead(self):
        done = self.bash("/bin/true; sh -c 'read a; echo 1$a'; head -c 2; read c; echo 3$c; cat", input="a\nb\nc\nd\n")
        self.assertRan(done, 0, "1a\nb\n3c\nd\n")

    def test_pipelines_across_nodes_lose_nothing(self):
        script = "seq 300000 | tee /dev/null | tr 0-9 a-j | sort | cksum; yes | head -n 1; echo ${PIPESTATUS[*]}"
        self.assertRan(self.bash(script), 0, subprocess.check_output(["bash", "-c", script], text=True))

    def test_children_on_other_nodes_share_a_files_offset(self):
        self.assertRan(self.bash("for i in $(seq 40); do /bin/echo $i; done >shared; cat shared"), 0,
                       "".join(f"{i}\n" for i in range(1, 41)))

    def test_poll_tells_when_a_pipe_on_another_node_is_full_or_empty(self):
        client = self.launch(PYTHON, "-uc", """
import os, subprocess, sys
cat = subprocess.Popen(["cat"], stdin=subprocess.PIPE, stdout=subprocess.PIPE)
print(os.getpid())
sys.stdin.read()
data = os.urandom(600_000)
print("ok" if cat.communicate(data)[0] == data else "different")""")
        self.move(client.pid)
        self.assertEndsWell(client)

    def test_fionread_tells_whether_there_is_input(self):
        client = self.launch(PYTHON, "-uc", """
import fcntl, os, termios, time
waiting = lambda: any(fcntl.ioctl(0, termios.FIONREAD, bytes(4)))
assert not waiting()
print(os.getpid())
while not waiting():
    time.sleep(0.01)
assert os.read(0, 9) == b"x" and os.read(0, 9) == b"" and not waiting()
print("ok")""")
        client.send("x")
        self.assertEndsWell(client)

    def test_pidfds_clone3_and_subreapers_are_as_on_linux(self):
        program = self.program("pid_files")
        has_clone3 = subprocess.run([program], capture_output=True).returncode == 0
        env = {} if has_clone3 else {"NO_CLONE3": "1"}
        self.assertRan(subprocess.run([program], capture_output=True, text=True, env=env), 0, "ok\n")
        self.assertRan(subprocess.run([VSH, "-c", program], capture_output=True, text=True, env=env), 0, "ok\n")
        for place in ("here", "random", "random", "random"):
            self.assertRan(self.cluster.vp("run", "--place", place, program, env=env), 0, "ok\n", r"\A\Z")

    def test_a_program_that_keeps_asking_for_its_id_and_signalling_itself_is_not_trapped(self):
        program = self.program("own_answers")
        self.assertRan(subprocess.run([program], capture_output=True, text=True), 0, "ok\n")
        client = self.launch(program, 60)
        for _ in range(10):
            self.cluster.must("kill", "-s", "USR1", *[client.pid] * 6)
            self.move(client.pid)
        self.assertEndsWell(client)

    def test_pidfds_and_a_subreapers_duty_go_along(self):
        client = self.launch(self.program("pid_files"), "hold")
        child = int(client.line())
        self.move(client.pid, 4)
        self.move(child, 2)
        self.assertEndsWell(client)

    def test_a_poll_that_was_stopped_still_sees_input(self):
        client = self.launch(PYTHON, "-uc", "import os, select\nwaiter = select.poll(); waiter.register(0)\n"
                             "print(os.getpid()); waiter.poll(); print('ok')")
        eventually(lambda: self.cluster.states(client.pid) == {"sleeping"}, "it to poll")
        for name in ("STOP", "CONT"):
            self.cluster.must("kill", "-s", name, client.pid)
        self.assertEndsWell(client)

    def test_one_long_write_to_a_slow_reader_is_whole(self):
        done = self.cluster.vp("run", "-c", f"{PYTHON} -c 'import os; os.write(1, bytes(3 << 20))' | (sleep 0.2; wc -c)")
        self.assertRan(done, 0, f"{3 << 20}\n")

    def test_xargs_and_make_spread_over_the_cluster(self):
        self.write("Makefile", "all: a b c d e f\na b c d e f:\n\t@sleep 600\n")
        for command in ("seq 600 605 | xargs -P 6 -n 1 sleep", "make -j 6 2>/dev/null"):
            client = self.job(command)
            def sleepers():
                rows = self.cluster.ask("ps", "--job", client.job)
                return [row["node"] for row in rows if row["command"].startswith("sleep")]
            eventually(lambda: len(nodes := sleepers()) == 6 and len(set(nodes)) > 1, "the sleepers to spread")
            client.signal(signal.SIGINT)
            self.assertEqual(client.status(), 130)

    def test_a_daemonized_program_stays_in_its_job(self):
        client = self.job(f"{PYTHON} -c 'import os, time\nif os.fork() or os.setsid() or os.fork(): exit()\n"
                          "print(os.getpid(), flush=True); time.sleep(600)'")
        pid = int(client.line())
        eventually(lambda: self.cluster.process(pid)["ppid"] == 1, "init to adopt it")
        self.assertEqual(self.cluster.process(pid)["job"], client.job)
        self.cluster.must("kill", "--job", client.job)
        client.finish()
        self.assertIsNone(self.cluster.process(pid))

    def test_ctrl_c_ends_the_background_commands_of_a_real_shell_at_once(self):
        client = self.launch("--grace", "600", "bash", "-c", "sh -c 'echo $$; exec sleep 600' & wait")
        client.signal(signal.SIGINT)
        self.assertEqual(client.status(), 130)

    def test_a_real_shell_that_ignores_ctrl_c_gives_its_background_commands_their_grace(self):
        client = self.launch("--grace", "600", "bash", "-c", "trap '' INT; sh -c 'echo $$; sleep 1; echo done' & wait")
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (0, "done\n"))

    def test_ctrl_c_ends_the_background_subshells_of_bash_at_once(self):
        loop = "echo $$; while :; do sleep 600; done"
        for script in (f"({loop}) &", "{ echo $$; while :; do :; done; } &", f"true | ({loop}) &",
                       f"( ({loop}) & {loop}) &", f"trap : INT; (x=$(/bin/true); true | cat; {loop}) &"):
            with self.subTest(script):
                client = self.launch("--grace", "600", "bash", "-c", f"{script} wait; exit 130")
                self.move(client.pid)
                client.signal(signal.SIGINT)
                self.assertEqual(client.status(), 130)

    def test_a_subshell_that_ignores_ctrl_c_keeps_its_grace(self):
        work = "echo $$; until [ -e go ]; do sleep 0.1; done; echo done"
        either = (f"(trap '' INT; {work}) & wait", f"trap '' INT; ({work}) & wait",
                  f"(/bin/true; trap '' INT; {work}) & wait", f"(trap : INT; trap '' INT; {work}) & wait",
                  f"(trap : EXIT; trap '' INT; {work}) & wait", f"(trap '' INT; ({work}) & wait) & wait",
                  f"( (trap '' INT; {work}); :) & wait", f"f() {{ trap '' INT; {work}; }}; f & wait",
                  f"(trap '' INT QUIT; {work}); :", f"(trap '' INT QUIT; exec sh -c '{work}'); :",
                  f"true | {{ trap '' INT QUIT; {work}; }}", f"{{ x=$(trap '' INT QUIT; exec >&3; {work}); }} 3>&1")
        cases = [*itertools.product(("bash", "dash"), either), ("bash", f"(trap '' INT; exec sh -c '{work}') & wait")]
        clients = [self.start("run", "--grace", "600", shell, "-c", script) for shell, script in cases]
        for client in clients:
            client.line()
            client.signal(signal.SIGINT)
        time.sleep(0.5)  # For a SIGTERM, if one were on its way.
        self.write("go", "")
        for case, client in zip(cases, clients):
            self.assertEqual(client.finish()[1].strip(), "done", case)

    def test_programs_that_clean_up_after_ctrl_c_do_not_wait_to_be_placed(self):
        script = "trap 'for i in $(seq 20); do /bin/true; done; echo cleaned; exit' INT; echo ready; read line"
        client = self.start("run", "--place", "random", "--grace", "600", "dash", "-c", script)
        client.line()
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish()[1], "cleaned\n")

    def test_a_program_that_cannot_be_executed_says_why(self):
        self.write("orphan", "#!/no/such/interpreter\n", 0o755)
        self.assertRan(self.cluster.vp("run", "-c", "./orphan"), 127, "", "orphan: No such file")

    def test_where_ptrace_is_forbidden_the_error_says_so(self):
        # It is forbidden to the programs that we host, and a vsh of another name that a real program executes is one.
        stranger = shutil.copy(VSH, self.cluster.files / "stranger")
        self.assertRan(self.cluster.vp("run", "env", stranger, "-c", "/bin/cat"), 126, "", "need ptrace")

    def test_a_vsh_that_a_real_program_starts_is_a_managed_shell(self):
        vsh = VSH
        self.write("inner", f'#!{vsh}\nread a; /bin/echo "$1 $a $V $(umask) $(ulimit -n)"; cat; echo 5 >&5; exit 7', 0o755)
        self.write("nested.mk", f"SHELL = {vsh}\nall: a b c\na b c:\n\t@/bin/echo $@ | tr a-c A-C\n")
        script = f"""
            umask 027; ulimit -n 99
            {{ echo first; printf 'a\\nb\\n' | V=v ./inner arg 5>&1; echo $?; }} >nested; cat nested
            make --no-print-directory -j 3 -f nested.mk | sort
            flock nested {vsh} -c 'flock -n nested true; echo locked $?'
            {vsh} -c 'echo $$ >pid; kill $$' & wait $!; echo $? $(($! - $(cat pid)))
            trap '' TERM; {vsh} -c 'kill $$; /bin/echo ignored'"""
        expected = "first\narg a v 0027 99\nb\n5\n7\nA\nB\nC\nlocked 1\n143 0\nignored\n"
        for place in ("here", "random"):
            self.assertRan(self.bash(script, place), 0, expected)
        alone = subprocess.run([vsh, "-c", 'bash -c "$0"', script], cwd=self.cluster.files, capture_output=True, text=True)
        self.assertRan(alone, 0, expected)

    @needs_root
    def test_a_vsh_does_not_get_back_a_user_that_was_given_up(self):
        vsh = shutil.copy(VSH, self.cluster.files)
        done = self.cluster.vp("run", "setpriv", "--reuid", NOBODY, vsh, "-c", "read line </etc/shadow")
        self.assertRan(done, 2, "", "Permission denied")

    @needs_root
    def test_programs_run_as_the_jobs_user(self):
        done = self.bash("id -u | tee /dev/stderr; cat /etc/shadow", user=NOBODY)
        self.assertRan(done, 1, f"{NOBODY}\n", f"{NOBODY}\n.*Permission denied")

    def test_interactive_bash_has_job_control_over_children_on_other_nodes(self):
        terminal = self.terminal(VP, "run", "--place", "random", "bash", "--norc", PS1="ready> ")

        def enter(keys, reply="ready> "):
            terminal.type(keys)
            return terminal.expect(reply)

        terminal.expect("ready> ")
        shell = int(enter("echo pid=$$\n", r"pid=(\d+)[\s\S]*ready> ")[1])
        cat = int(enter("sh -c 'echo pid=$$; exec cat -n'\n", r"pid=(\d+)")[1])
        if self.cluster.process(cat)["node"] == self.cluster.process(shell)["node"]:
            self.move(cat)
        enter("one\n", r"1\s+one")
        enter("\x1a", r"Stopped[\s\S]*ready> ")
        self.assertEqual(self.cluster.process(cat)["state"], "stopped")
        self.move(shell)
        enter("bg; wait %1; echo status=$?\n", rf"status={128 + signal.SIGTTIN}[\s\S]*ready> ")
        enter("fg\n", r"cat -n'\n")
        enter("two\n", r"2\s+two")
        enter("\x03")
        enter("echo status=$?; stty size </dev/tty\n", r"status=130\n\d+ \d+\n")
        terminal.type("exit 3\n")
        self.assertEqual(terminal.status(), 3)


class HostingOnAnOlderKernel(Hosting):
    """The daemons are told that this is Linux 2.6, and so trap with ptrace alone."""

    @classmethod
    def setUpClass(cls):
        personality, uname_26 = ctypes.CDLL(None).personality, 0x20000
        cls.addClassCleanup(personality, personality(uname_26))
        super().setUpClass()
