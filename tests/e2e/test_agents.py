"""Users' work is done by their jobs' agents, so that what befalls one job's files is no trouble of another's."""
import contextlib
import os
import re
import resource
import shlex
import shutil
import signal
import socket
import struct
import subprocess
import time
from pathlib import Path

from harness import PATIENCE, RETRYABLE, VP, VSH, ClusterTest, eventually, needs_root
from rig import RigTest

ALICE, BOB = 61001, 61002
LONGER_THAN_A_VERDICT = 10


def descendants(pid):
    """Their names, by PID."""
    found = {}
    try:
        for task in Path(f"/proc/{pid}/task").iterdir():
            for child in map(int, (task / "children").read_text().split()):
                found |= {child: Path(f"/proc/{child}/comm").read_text().strip(), **descendants(child)}
    except (FileNotFoundError, ProcessLookupError):
        return descendants(pid) if Path(f"/proc/{pid}").exists() else {}
    return found


def status_of(pid):
    return {key: value.split() for key, value in
            (line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())}


class OnNode:
    """For a test whose trouble is on node 3."""

    def daemon(self):
        return next(row["pid"] for row in self.cluster.ask("cluster", "status") if row["node"] == 3)

    def named(self, name):
        daemon = self.daemon()
        return eventually(lambda: [pid for pid, found in descendants(daemon).items() if found == name], name)

    def await_idle(self):
        daemon = self.daemon()
        eventually(lambda: not descendants(daemon), "the spawner to end")

    def bystander(self, directory):
        """Returns a function that checks that another user's job, old or new, is none the worse."""
        where = {"user": BOB, "env": {"PWD": str(directory)}, "node": 1}
        old = self.job("exec 3<&0; { migrate 3; echo ready; read line <&3; } & wait $!; echo $WAIT_REASON", **where)
        old.expect("ready\n")
        (directory / "plain").write_text("text\n")

        def check():
            new = self.cluster.vp("run", "-c", 'migrate 3 && read -r line <plain && /bin/echo "$line"', **where)
            self.assertRan(new, 0, "text\n")
            old.send("\n")
            self.assertEqual(old.finish(), (0, "exited\n"))
        return check


@needs_root
class Agents(OnNode, ClusterTest):
    def busy_agent(self, user=ALICE):
        """A job that keeps asking about a file on node 3, and the PID of its agent there."""
        self.await_idle()
        client = self.job("migrate 3; echo ready; while [ -e / ]; do :; done; echo wrong", user=user, node=1)
        client.expect("ready\n")
        return client, self.named("vpd-agent")[0]

    def test_a_job_that_uses_no_file_needs_no_process(self):
        self.await_idle()
        client = self.job("migrate 3; echo text >/dev/null; sleep 0.1; echo ready; read line", node=1)
        client.expect("ready\n")
        self.assertEqual(descendants(self.daemon()), {})

    def test_a_short_script_comes_from_the_client_and_a_long_one_from_its_file(self):
        for padding, needs_agent in ((0, False), (100_000, True)):
            self.await_idle()
            script = self.write("sent.sh", "#" * padding + '\necho "$0 $1 $PWD"; read line\necho $((6 * 7))\n')
            client = self.start("run", script, "one", node=3, env={"PWD": "/"})
            client.expect(f"{script} one {self.cluster.files}\n")
            if not needs_agent:
                self.assertEqual(descendants(self.daemon()), {})
            client.send("\n")
            self.assertEqual(client.finish(), (0, "42\n"))

    def test_an_agent_is_wholly_its_users_and_is_killed_before_the_daemon(self):
        _, agent = self.busy_agent()
        eventually(lambda: status_of(agent)["NoNewPrivs"] == ["1"], "the agent to become its user")
        status = status_of(agent)
        self.assertEqual((status["Uid"], status["Gid"], status["Groups"]), ([str(ALICE)] * 4, [str(ALICE)] * 4, []))
        self.assertEqual({int(status[name][0], 16) for name in ("CapInh", "CapPrm", "CapEff", "CapAmb")}, {0})
        agents, daemons = (int(Path(f"/proc/{pid}/oom_score_adj").read_text()) for pid in (agent, self.daemon()))
        self.assertEqual(agents, min(daemons + 1000, 1000))
        most = re.search(r"Max processes +\d+ +(\d+)", Path(f"/proc/{agent}/limits").read_text())[1]
        self.assertLessEqual(int(most), int(Path("/proc/sys/kernel/pid_max").read_text()) // 2)

    def test_a_killed_agent_or_spawner_gives_no_wrong_answer_and_harms_no_other_job(self):
        for victim in ("vpd-agent", "vpd-spawner"):
            with self.subTest(victim):
                check = self.bystander(self.cluster.files)
                client, _ = self.busy_agent()

                def has_failed():  # An agent that is killed between two calls is simply replaced.
                    for pid, name in descendants(daemon).items():
                        if name == victim:
                            with contextlib.suppress(ProcessLookupError):  # The last one killed may still be listed.
                                os.kill(pid, signal.SIGKILL)
                    return client.process.poll() is not None
                daemon = self.daemon()
                eventually(has_failed, "a call to fail")
                self.assertEqual(client.finish(), (RETRYABLE, ""))
                self.assertRegex(str(self.cluster.job(client.job)["notices"]), "agent.*killed")
                check()

    def test_the_callers_niceness_and_limits_reach_programs_on_other_nodes(self):
        def confine():
            os.setpriority(os.PRIO_PROCESS, 0, 19)
            resource.setrlimit(resource.RLIMIT_NOFILE, (77, 99))
            resource.setrlimit(resource.RLIMIT_CPU, (1234, 1234))
        script = "{ migrate 3; ulimit -n; nice; dash -c 'ulimit -Sn; ulimit -Hn; ulimit -t'; ulimit -n 100; } & wait $!"
        done = self.cluster.vp("run", "-c", script, user=ALICE, node=1, preexec_fn=confine)
        self.assertRan(done, 2, "77\n19\n77\n99\n1234\n", "not permitted")

    def test_a_slightly_nice_caller_has_nicer_programs_however_often_they_go_through_a_shell(self):
        def nice(by):
            script = "nice; dash -c 'vsh -c \"dash -c nice\"'"
            env = {"PATH": f"{Path(VP).parent}:{os.environ['PATH']}"}
            return self.cluster.must("run", "-c", script, env=env, preexec_fn=lambda: os.nice(by)).split()
        for by in (0, 3):
            self.assertEqual(nice(by), [str(min(os.nice(0) + by + 10, 19))] * 2)

    def test_the_limit_on_the_size_of_files_binds_a_shells_own_writes_on_any_node(self):
        def confine():
            resource.setrlimit(resource.RLIMIT_FSIZE, (1024, 1024))
        script = """exec 3>opened-on-1; migrate 2
            (printf %2000s x >&3); echo $?; (ulimit -f 1; echo more >>opened-on-1); echo $?
            (ulimit -f 1; trap '' XFSZ; printf %600s x >lowered); echo $?
            printf %5000s x | wc -c"""
        done = self.cluster.vp("run", "-c", script, user=ALICE, node=1, preexec_fn=confine)
        self.assertRan(done, 0, "153\n153\n1\n5000\n", "File too large")
        self.assertEqual([(self.cluster.files / name).stat().st_size for name in ("opened-on-1", "lowered")], [1024, 512])

    def test_root_without_capabilities_gains_none(self):
        for confinement in (["setpriv", "--bounding-set=-all", "--inh-caps=-all"], ["unshare", "--map-root-user"]):
            with self.subTest(confinement):
                if subprocess.run([*confinement, "true"], capture_output=True).returncode != 0:
                    self.skipTest("not allowed here")
                done = subprocess.run([*confinement, VP, "run", "-c", "echo ran"], env=self.cluster.environment(),
                                      capture_output=True, text=True)
                self.assertRan(done, 1, "", "lacks some of root's capabilities")


@needs_root
class Shortage(OnNode, ClusterTest):
    @classmethod
    def setUpClass(cls):
        super().setUpClass()
        config = next(cls.cluster.folder.rglob("node-3.toml"))
        config.write_text("user_processes = 16\n" + config.read_text())
        cls.cluster.admin("restart", 3)
        cls.cluster.await_all_up()

    def test_a_user_who_is_out_of_processes_is_told_so_and_never_that_a_file_is_missing(self):
        user = 70000 + os.getpid() % 30000  # The limit counts all of this user's processes on the machine.
        self.write("frame.1", "one\n")
        self.await_idle()
        hogs = [subprocess.Popen(["sleep", "1000"], user=user) for _ in range(16)]
        for hog in hogs:
            self.addCleanup(hog.wait)
            self.addCleanup(hog.kill)
        for question in ("[ -e frame.1 ]", "if [ -r frame.1 ]; then :; fi", "set -- frame.*", "cd /", "command -v ls",
                         "ls", ": ~root", "[ frame.1 -nt / ]", ". ./frame.1"):
            with self.subTest(question):
                done = self.cluster.vp("run", "-c", f"migrate 3; {question}; echo went on", user=user, node=1)
                self.assertRan(done, RETRYABLE, "", "out of processes")
        self.assertRan(self.cluster.vp("run", "-c", "migrate 3; echo frame.*", user=user + 30000, node=1), 0, "frame.1\n")


class StalledMount(OnNode, RigTest):
    machines, rig_options = 1, {"nodes_each": 4, "nfs": True}

    def job_beside_mount(self, script):
        """It is on node 3, outside the mount, which is $M."""
        return self.job(f"migrate 3; M={self.rig.files}; {script}", "--place", "here", user=ALICE, node=1,
                        env={"PWD": str(self.rig.plain)})

    def test_stalled_lookups_hold_up_nothing_else_are_named_and_yield_to_ctrl_c(self):
        check = self.bystander(self.rig.plain)
        client = self.job_beside_mount("""echo ready; read line
            while [ $((i += 1)) -le 400 ]; do [ -e $M/frame.$i ] & done
            sleep 0.5; [ -e /etc/passwd ] && echo found; wait""")
        client.expect("ready\n")
        self.rig.stall()
        client.send("\n")
        client.expect("found\n")
        check()
        reason = eventually(lambda: self.cluster.job(client.job)["waiting_for"], "vp jobs to give a reason")
        self.assertRegex(reason, rf"{self.rig.files}/frame\.\d+ on node 3")
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (130, ""))

    def test_the_path_for_which_a_real_program_waits_is_named(self):
        client = self.job_beside_mount("echo ready; read line; cat $M/texture")
        client.expect("ready\n")
        self.rig.stall()
        client.send("\n")
        reason = eventually(lambda: self.cluster.job(client.job)["waiting_for"], "vp jobs to give a reason")
        self.assertIn(f"{self.rig.files}/texture on node 3", reason)
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (130, ""))

    def test_a_stalled_log_and_its_close_hold_up_only_their_own_job(self):
        check = self.bystander(self.rig.plain)
        holder = self.job_beside_mount("exec 3>$M/held; echo one >&3; echo ready; read line; echo two >&3")
        closer = self.job_beside_mount("{ echo one; echo ready >&3; read line; } 3>&1 >$M/closed; [ -d / ] && echo closed")
        writer = self.job_beside_mount("exec 3>$M/written; echo ready; read line; echo one >&3; echo wrote")
        for client in (holder, closer, writer):
            client.expect("ready\n")
        self.rig.stall()
        closer.send("\n")
        writer.send("\n")
        time.sleep(LONGER_THAN_A_VERDICT)
        check()
        self.assertIn("/written on node 3", self.cluster.job(writer.job)["waiting_for"])
        writer.signal(signal.SIGINT)
        self.assertEqual(writer.finish(), (130, ""))
        self.rig.unstall()
        holder.send("\n")
        self.assertEqual((holder.finish(), closer.finish()), ((0, ""), (0, "closed\n")))
        self.assertEqual([(self.rig.files / name).read_text() for name in ("held", "closed")], ["one\ntwo\n", "one\n"])


@needs_root
class AwkwardDescriptors(OnNode, ClusterTest):
    def hand_over(self, make, script):
        """A program on node 3 makes descriptors by the Python in `make`, and executes vsh with them."""
        if not (self.cluster.files / "vsh").exists():
            shutil.copy(VSH, self.cluster.files)
        program = f"import os, socket, struct\n{make}\nos.execv('./vsh', ['vsh', '-c', {script!r}])"
        return self.start("run", "-c", 'migrate 3; exec /usr/bin/python3 -c "$1"', "vsh", program, user=ALICE, node=1)

    def test_reads_of_eventfds_hold_up_no_other_job(self):
        check = self.bystander(self.cluster.files)
        readers = [self.hand_over("os.dup2(os.eventfd(0), 5)", "echo ready; read -r line <&5") for _ in range(12)]
        for reader in readers:
            reader.expect("ready\n")
        check()

    def test_sockets_that_linger_as_they_close_cost_no_node_its_lease(self):
        check = self.bystander(self.cluster.files)
        far_end = self.enterContext(socket.create_server(("127.0.0.1", 0)))
        closer = self.hand_over(f"""for number in range(5, 9):
    near = socket.create_connection({far_end.getsockname()})
    near.send(bytes(1 << 26), socket.MSG_DONTWAIT)
    near.setsockopt(socket.SOL_SOCKET, socket.SO_LINGER, struct.pack('ii', 1, 20))
    os.dup2(near.fileno(), number); near.close()""", "exec 5>&- 6>&- 7>&- 8>&-; echo closed; read line")
        closer.expect("closed\n")
        time.sleep(LONGER_THAN_A_VERDICT)
        check()

    def test_what_a_shell_writes_to_a_socket_comes_from_its_user(self):
        service = self.enterContext(socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM))
        service.setsockopt(socket.SOL_SOCKET, socket.SO_PASSCRED, 1)
        service.bind(str(self.cluster.files / "socket"))
        service.settimeout(PATIENCE)
        (self.cluster.files / "socket").chmod(0o666)
        self.hand_over("near = socket.socket(socket.AF_UNIX, socket.SOCK_DGRAM); near.connect('socket')\n"
                       "os.dup2(near.fileno(), 5)", "echo hello >&5")
        text, credentials, _, _ = service.recvmsg(100, 100)
        self.assertEqual((text, struct.unpack("iii", credentials[0][2])[1:]), (b"hello\n", (ALICE, ALICE)))

    def test_a_shells_proc_self_is_no_process_of_roots(self):
        script = 'while read -r key ids; do [ "$key" != Uid: ] || echo $ids; done </proc/self/status'
        self.assertRan(self.cluster.vp("run", "-c", script, user=ALICE), 0, f"{ALICE} {ALICE} {ALICE} {ALICE}\n")

    def test_the_daemon_holds_no_descriptor_of_a_users_file(self):
        self.job("migrate 3; exec 3>log; echo ready; read line", user=ALICE).expect("ready\n")
        held = subprocess.run(["ls", "-l", f"/proc/{self.daemon()}/fd"], capture_output=True, text=True).stdout
        self.assertIn("socket:", held)
        self.assertNotIn(str(self.cluster.files), held)


@needs_root
class CostlyPrograms(OnNode, ClusterTest):
    def python(self, program):
        client = self.job(f"migrate 3; exec /usr/bin/python3 -uc {shlex.quote(program)}", user=ALICE, node=1)
        client.expect("ready\n")
        return client

    def test_thousands_of_descriptors_in_a_move_or_an_exec_cost_no_node_its_lease(self):
        shutil.copy(VSH, self.cluster.files)
        check = self.bystander(self.cluster.files)
        hold = """import os, resource
most = resource.getrlimit(resource.RLIMIT_NOFILE)[1]
resource.setrlimit(resource.RLIMIT_NOFILE, (most, most))
for _ in range(min(12000, most - 100)):
    os.set_inheritable(os.open("/etc/passwd", os.O_RDONLY), True)
print("ready")
"""
        self.python(hold + "os.execv('./vsh', ['vsh', '-c', 'sleep 1000'])")
        self.start("migrate", self.python(hold + "input()").job, 4, user=ALICE)
        time.sleep(LONGER_THAN_A_VERDICT)
        check()

    def test_a_program_whose_memory_map_stays_locked_costs_no_node_its_lease(self):
        """One thread prefaults a mapping, which takes only page tables, and another waits to change the map."""
        check = self.bystander(self.cluster.files)
        client = self.python("""import ctypes, mmap, os, threading, time
def again(action):
    while True:
        action()
        time.sleep(0.01)
libc = ctypes.CDLL(None)  # Its calls let other threads run.
def reserve(size, flags=0):
    libc.mmap(None, ctypes.c_size_t(size), mmap.PROT_READ, mmap.MAP_PRIVATE | mmap.MAP_ANON | flags, -1, None)
libc.prctl(41, 1, 0, 0, 0)  # PR_SET_THP_DISABLE
print("ready")
threading.Thread(target=again, args=[lambda: os.write(1, b".")]).start()
threading.Thread(target=again, args=[lambda: reserve(4096)]).start()
reserve(256 << 30, mmap.MAP_POPULATE)""")
        time.sleep(LONGER_THAN_A_VERDICT)
        check()
        self.assertIsNone(client.process.poll())
