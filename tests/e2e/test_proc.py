"""Inside a job, /proc and the tools that read it know the job's processes, by their cluster PIDs."""
import os
import shutil
import signal
import subprocess
import time
import unittest

from harness import VSH, ClusterTest, eventually
from rig import RigTest, obstacle

ALICE, BOB = 61001, 61002
PYTHON = "/usr/bin/python3"
needs_fuse = unittest.skipIf(obstacle(nfs=True), "a job's own /proc needs root, mount namespaces and /dev/fuse")

# Three children, which have all begun their program. With `--place random` they are on any nodes.
SLEEPERS = """for i in 1 2 3; do sleep 100 & children+=($!); done
for child in "${children[@]}"; do until [ "$(cat /proc/$child/comm)" = sleep ]; do :; done; done
"""


class Scripts:
    def run_as(self, *command, **how):
        done = self.cluster.vp("run", "--place", "random", *command, **how)
        self.assertRan(done, 0, None, r"\A\Z")
        return done.stdout.split()

    def bash(self, script, **how):
        return self.run_as("bash", "-c", script, **how)

    def python(self, script, *arguments, **how):
        return self.run_as(PYTHON, "-c", script, *arguments, **how)


@needs_fuse
class Tools(Scripts, ClusterTest):
    def test_ps_finds_the_jobs_processes(self):
        script = SLEEPERS + 'ps >/dev/null; echo $?; ps -o comm= -p "${children[*]}"; kill "${children[@]}"'
        self.assertEqual(self.bash(script, user=ALICE), ["0", "sleep", "sleep", "sleep"])

    def test_pkill_ends_the_scripts_children(self):
        script = SLEEPERS + """[ "$(pgrep -P $$ sleep | sort)" = "$(printf '%s\\n' "${children[@]}" | sort)" ] && echo found
            pkill -P $$ sleep
            for child in "${children[@]}"; do wait $child; echo $?; [ ! -d /proc/$child ] || echo still; done 2>/dev/null"""
        self.assertEqual(self.bash(script), ["found", "143", "143", "143"])

    def test_pstree_and_top_show_a_child(self):
        script = SLEEPERS + """[[ $(pstree $$) = *'3*[sleep]'* ]] && echo pstree
            [[ $(top -bn1 -w200 -p $child | tail -n 1) = *$child*sleep* ]] && echo top
            kill "${children[@]}" """
        self.assertEqual(self.bash(script), ["pstree", "top"])

    def test_psutil_finds_itself_and_its_children_real_or_managed(self):
        self.assertEqual(self.python("""if True:
            import psutil, subprocess, sys, time
            real = subprocess.Popen(["sleep", "100"])
            shell = subprocess.Popen([sys.argv[1], "-c", "sleep 100 & sleep 100 & echo; wait"], stdout=subprocess.PIPE)
            shell.stdout.readline()
            me = psutil.Process()
            print(me.memory_info().rss > 0, abs(me.create_time() - time.time()) < 120, psutil.Process(real.pid).name())
            family = me.children(recursive=True)
            print(len(me.children()), len(family), all(each.as_dict() and each.is_running() for each in family))
            for each in family:
                each.kill()
            while psutil.Process(real.pid).status() != "zombie":
                pass
            real.wait()
            print(psutil.pid_exists(real.pid))""", VSH), ["True", "True", "sleep", "2", "4", "True", "False"])

    def test_a_processs_folder_does_as_a_pidfd(self):
        script = "import os, signal; signal.pidfd_send_signal(os.open(f'/proc/{os.getpid()}', os.O_DIRECTORY), 15)"
        self.assertRan(self.cluster.vp("run", "/usr/bin/python3", "-c", script), 143)

    def test_vsh_sees_the_same(self):
        script = """sleep 100 & child=$!
            [ -d /proc/$child ] && echo there
            read -r pid name state parent rest </proc/$child/stat && echo $((pid == child)) $((parent == $$))
            set -- /proc/[0-9]*; echo $#
            kill $child; wait
            [ -e /proc/$child ] || echo gone"""
        self.assertEqual(self.run_as("-c", script, user=ALICE), ["there", "1", "1", "3", "gone"])

    def test_no_stranger_is_named(self):
        other = self.job("/bin/sleep 1000")
        script = f"pgrep sleep; pgrep vpd; ls -d /proc/{other.job} /proc/{os.getpid()} 2>/dev/null; ps -e -o comm=; :"
        self.assertCountEqual(self.bash(script), ["init", "bash", "ps"])

    def test_a_process_on_the_same_machine_is_complete(self):
        self.write("child", "exec 7<&0; cd /usr; echo $$; exec env MARK=found sleep 100")
        self.assertEqual(self.bash("""read -r child < <(echo hello | sh child)
            until [ "$(cat /proc/$child/comm)" = sleep ]; do :; done
            readlink /proc/$child/cwd; basename "$(readlink /proc/$child/exe)"
            tr '\\0' '\\n' </proc/$child/environ | grep ^MARK
            grep -q libc /proc/$child/maps && echo mapped
            readlink /proc/$child/fd/7 | cut -c1-4
            echo 1000 >/proc/$child/oom_score_adj && echo written
            kill $child""", user=ALICE), ["/usr", "sleep", "MARK=found", "mapped", "pipe", "written"])

    def test_self_has_the_pids_that_the_program_knows(self):
        self.assertEqual(self.python("""if True:
            import os, threading
            stat = open("/proc/self/stat").read().split()
            print([os.readlink("/proc/self"), stat[0], stat[3]] == [str(os.getpid())] * 2 + [str(os.getppid())])
            def rename():
                open(f"/proc/self/task/{threading.get_native_id()}/comm", "w").write("worker")
                print(open("/proc/thread-self/comm").read(), len(os.listdir("/proc/self/task")))
            thread = threading.Thread(target=rename); thread.start(); thread.join()
            memory = os.memfd_create("memory"); os.write(memory, b"nameless")
            print(open(f"/proc/{os.getpid()}/fd/{memory}").read(), open(f"/dev/fd/{memory}").read())""", user=ALICE),
                         ["True", "worker", "2", "nameless", "nameless"])

    def test_a_program_that_gave_up_root_cannot_pry(self):
        self.assertEqual(self.bash(f"""for name in environ fd/0 cwd/.; do
            setpriv --reuid={BOB} --regid={BOB} --clear-groups head -c0 /proc/$$/$name 2>&1 | grep -c denied; done"""),
                         ["1", "1", "1"])

    def test_listings_are_whole_while_their_reader_and_its_children_move(self):
        self.write("watch.py", """if True:
            import os, psutil, select, subprocess
            children = [subprocess.Popen(["sleep", "1000"]) for _ in range(3)]
            known = psutil.Process().children()
            print(os.getpid(), *(child.pid for child in children), flush=True)
            while not select.select([0], [], [], 0.02)[0]:
                assert len(known) == 3 and set(psutil.Process().children()) == set(known)
            for child in children:
                child.kill()""")
        client = self.job(f"{PYTHON} watch.py")
        pids = client.line().split()
        for node in (1, 2, 3, 4, 1):
            for pid in pids:  # A move is refused for as long as the reader has a file in /proc open.
                eventually(lambda: self.cluster.vp("migrate", pid, node).returncode == 0, "a move")
        client.send("\n")
        self.assertEqual(client.finish(), (0, ""))

    def test_a_silent_node_never_shortens_a_listing(self):
        client = self.job("""{ migrate 4; exec /bin/sh -c 'echo ready; exec sleep 1000'; } &
            read go; echo asking; pgrep -P $$ | grep -c $!; kill $! 2>/dev/null; wait $!; echo $WAIT_REASON""", node=1)
        client.expect("ready\n")
        self.addCleanup(self.cluster.await_all_up)
        self.cluster.admin("pause", 4)
        client.send("\n")
        client.expect("asking\n")
        time.sleep(1)
        self.cluster.admin("resume", 4)
        self.assertRegex(client.rest(), r"\A(1\nkilled by signal TERM|[01]\nkilled by node failure)\n\Z")


@needs_fuse
class NoVerdict(ClusterTest):
    nodes = 5

    def test_a_listing_waits_and_its_reader_can_be_killed(self):
        # The loss of a coordinator as well as the store would freeze every node.
        silent = max(row["node"] for row in self.cluster.ask("nodes") if row["role"] != "coordinator")
        client = self.job(f"""{{ migrate {silent}; echo ready; sleep 1000; }} &
            read go
            timeout -s KILL 1 ps; echo killed $?
            {{ ps >/dev/null; echo listed $?; }} &
            (echo /proc/[0-9]*); echo pattern $?; sleep 2; echo done; wait $!""", "--place", "here", node=1)
        client.expect("ready\n")
        # With no store, no node is declared dead.
        paused = [row["pid"] for row in self.cluster.ask("cluster", "status") if row["name"].startswith("etcd") or row["node"] == silent]
        for pid in paused:
            os.kill(pid, signal.SIGSTOP)
            self.addCleanup(os.kill, pid, signal.SIGCONT)
        client.send("\n")
        self.assertCountEqual(client.expect(r"(?s)\A(.*)done\n")[1].splitlines(), ["killed 137", "pattern 75"])
        for pid in paused:
            os.kill(pid, signal.SIGCONT)
        client.expect("listed 0\n")


class Settings(Scripts, ClusterTest):
    def test_priority_limits_and_affinity_reach_a_child_that_is_being_placed(self):
        self.assertEqual(self.python("""if True:
            import os, resource, subprocess, sys
            report = ("import os, resource; input();"
                      "print(os.nice(0), *resource.getrlimit(resource.RLIMIT_NOFILE), len(os.sched_getaffinity(0)))")
            for _ in range(8):
                child = subprocess.Popen([sys.executable, "-c", report], stdin=subprocess.PIPE)
                os.setpriority(os.PRIO_PROCESS, child.pid, 19)
                resource.prlimit(child.pid, resource.RLIMIT_NOFILE, (200, 300))
                assert resource.prlimit(child.pid, resource.RLIMIT_NOFILE, (100, 200)) == (200, 300)
                os.sched_setaffinity(child.pid, [min(os.sched_getaffinity(child.pid))])
                assert os.getpriority(os.PRIO_PROCESS, child.pid) == 19
                child.communicate(b"\\n")
            try:
                os.getpriority(os.PRIO_PROCESS, child.pid)
            except ProcessLookupError:
                print("gone")"""), ["19", "100", "200", "1"] * 8 + ["gone"])

    def test_they_do_not_reach_another_jobs_program(self):
        other = self.job("exec sh -c 'echo ready; exec sleep 1000'")
        other.expect("ready\n")
        self.assertRan(self.cluster.vp("run", "renice", "-n", 19, "-p", other.job), 1, "", "not permitted")


@needs_fuse
class Machines(Scripts, RigTest):
    machines = 4

    def test_every_tool_knows_real_and_managed_processes_of_other_machines(self):
        self.write("look.py", "import psutil, sys\n"
                   "print(*(psutil.Process(int(pid)).as_dict()['name'] for pid in sys.argv[1:]))")
        script = f"""/bin/sleep 100 & real=$!; sleep 100 & managed=$!
            for pid in $real $managed; do until [ "$(cat /proc/$pid/comm)" = sleep ]; do :; done; done
            migrate $real 2; migrate $managed 4
            ps -o comm= -p $real,$managed; pgrep -c -P $$ sleep
            top -bn1 -w200 -p $real,$managed | grep -c 'sleep *$'; pstree $$ | grep -o '2.\\[sleep'
            {PYTHON} look.py $real $managed
            pkill -P $$ sleep; wait $real; echo $?; wait $managed; echo $?"""
        self.assertRan(self.cluster.vp("run", "--place", "here", "-c", script, node=1, user=ALICE), 0,
                       "sleep\nsleep\n2\n2\n2*[sleep\nsleep sleep\n143\n143\n")

    def test_fuser_says_that_it_cannot_see_every_holder(self):
        self.write("scene", "")
        self.assertRan(self.cluster.vp("run", "-c", "exec 3<scene; fuser scene 3<&-; echo $?"), 1, "1\n",
                       "/proc shows none of vsh's or of another machine's")

    def test_a_writer_that_does_not_wait_goes_to_its_fifos_maker(self):
        self.write("supervise.py", "import os\nos.mkfifo('orders')\nprint(flush=True)\nos.read(0, 1)")
        self.write("order.py", "import os, socket\n"
                   "try: os.open('orders', os.O_WRONLY | os.O_NONBLOCK)\n"
                   "except OSError as error: print(error.errno, socket.gethostname())")
        script = f"""exec 3<&0; (migrate 2; exec {PYTHON} supervise.py <&3) | {{ read made; migrate 3; {PYTHON} order.py; }}"""
        client = self.start("run", "--place", "here", "-c", script, node=1)
        self.assertEqual(client.line(), "6 render2")  # ENXIO, since it has no reader there either.

    def test_later_mounts_reach_a_running_program(self):
        place = self.rig.files / "later"
        place.mkdir()
        script = f"""echo ready; until [ -e {place}/file ]; do sleep 0.05; done; echo mounted
            while [ -e {place}/file ]; do sleep 0.05; done"""
        client = self.start("run", "--place", "here", "bash", "-c", script, node=2, user=ALICE)
        client.expect("ready\n")
        self.rig.spaces[2].sh(f"mount -t tmpfs tmpfs {place}; touch {place}/file")
        client.expect("mounted\n")
        self.rig.spaces[2].sh(f"umount -l {place}")
        self.assertEqual(client.finish(), (0, ""))

    def test_without_fuse_the_tools_say_so(self):
        self.rig.spaces[3].sh("mount --bind /dev/null /dev/fuse")
        self.addCleanup(self.rig.spaces[3].sh, "umount /dev/fuse")
        self.assertRan(self.cluster.vp("run", "ps", "-o", "pid=", "-p", "1", node=3), 1, None, "ps sees only this machine's")
        self.write("pattern", f"nothing{os.getpid()}")
        self.assertRan(self.cluster.vp("run", "-c", "pgrep -f $(cat pattern)", node=3), 1, "", "pgrep sees only this machine's")
        name = f"stranger{os.getpid()}"
        stranger = subprocess.Popen([shutil.copy("/bin/sleep", self.rig.plain / name), "600"])
        self.addCleanup(lambda: (stranger.kill(), stranger.wait()))
        for script in (f"pkill -x {name}", f"kill $(pgrep -x {name})"):
            done = self.cluster.vp("run", "--place", "here", "bash", "-c", script, node=3)
            self.assertRan(done, 1, "", "by its machine's PID")
        self.assertIsNone(stranger.poll())
