"""A process stays with the things of its machine's own that it needs, and only for as long as it needs them."""
import re

from harness import eventually, until_there_is
from ties import FRAMES, MANAGER, PYTHON, TiesTest


class WhatTies(TiesTest):
    machines, rig_options = 3, {"nodes_each": 2, "workstations": 1}

    def test_a_real_program_is_tied_for_as_long_as_the_thing_lasts(self):
        cases = {
            "made /dev/shm/d": ("os.mkdir('/dev/shm/d')", "os.rmdir('/dev/shm/d')"),
            "made /dev/shm/new": ("os.symlink('x', '/dev/shm/l'); os.rename('/dev/shm/l', '/dev/shm/new')", "os.remove('/dev/shm/new')"),
            "made /dev/shm/b": ("os.symlink('/dev/shm', 'link'); open('link/b', 'w').close()", "os.remove('link/b')"),
            "has .*/disk/a open": ("f = open('../disk/a', 'w')", "f.close()"),
            "working directory is /run": ("here = os.getcwd(); os.chdir('/' + 'run')", "os.chdir(here)"),
            "has /run/c .deleted. open": ("f = open('/run/c', 'w'); os.remove('/run/c'); r, w = os.pipe()\n"
                                          "if not os.fork(): os.close(w); os.read(r, 1); os._exit(0)", "os.close(w); os.wait()"),
            "FIFO .*/files/fifo": ("os.mkfifo('fifo')", "os.remove('fifo')"),
            "System V message queue": ("c = ctypes.CDLL(None); q = c.msgget(0, 0o600)", "c.msgctl(q, 0, 0)"),
        }
        for why, (make, remove) in cases.items():
            with self.subTest(why):
                self.write("maker.py", f"import ctypes, os, socket\n{make}\nprint(os.getpid())\ninput()\n{remove}\n"
                           "print('next')\ninput()")
                client = self.held(PYTHON, "-u", "maker.py", node=1)
                self.assertRan(self.rig.vp("migrate", client.pid, 3), 1, "", why)
                # The listing may be a second old, and show the file as still open.
                eventually(lambda: re.search(why, self.rig.process(client.pid)["why"] or ""), f"the listing to say {why}", 5)
                client.send("\n")
                client.expect("next")
                self.assertFree(client.pid)

    def test_an_older_file_ties_while_it_is_open(self):
        self.rig.sh("echo scene >/run/older")
        self.write("reader.py", "import os\nf = open('/run/older')\nprint(os.getpid())\ninput()\nf.close()\nprint('next')\ninput()")
        reader = self.held(PYTHON, "-u", "reader.py", node=1)
        self.assertRan(self.rig.vp("migrate", reader.pid, 3), 1, "", "has /run/older open")
        reader.send("\n")
        reader.expect("next")
        self.assertFree(reader.pid)

    def test_a_managed_shell_is_tied_for_as_long_as_the_thing_lasts(self):
        self.rig.sh("echo scene >/run/older")
        cases = {"made /dev/shm/a": (": >/dev/shm/a", "rm /dev/shm/a"),
                 "System V message queue": ("ipcmk -Q >/dev/null", "ipcrm --all=msg"),
                 "has .*/disk/a open": ("exec 3>../disk/a", "exec 3>&-"),
                 "working directory is /run": ("cd /run", "cd $OLDPWD"),
                 "has /run/older open": ("exec 3</run/older", "exec 3<&-"),
                 "has /run/b open": ("exec 3>/run/b; rm /run/b", "exec 3>&-")}
        for why, (make, remove) in cases.items():
            with self.subTest(why):
                client = self.held("-c", f"{make}; echo $$; read _; {remove}; echo next; read _", node=1)
                self.assertTied(client.pid, why)
                client.send("\n")
                client.expect("next")
                self.assertFree(client.pid)

    def test_children_stay_while_the_tie_lasts_and_then_spread(self):
        frames = "for i in 1 2 3 4 5 6 7 8; do hostname & done; wait; echo"
        for shell in ("vsh", "bash"):
            with self.subTest(shell):
                done = self.rig.must("run", shell, "-c", f"d=$(mktemp -dp /dev/shm); {frames}; rmdir $d; {frames}", node=1)
                tied, free = (set(part.split()) for part in done.split("\n\n")[:2])
                self.assertEqual(tied, {"render1"})
                self.assertGreater(len(free), 1)

    def test_a_tied_process_moves_within_its_machine_and_off_it_only_by_force(self):
        client = self.held("-c", "echo kept >/dev/shm/a; echo $$; read _; cat /dev/shm/a; read _", node=1)
        self.assertRan(self.rig.vp("migrate", client.pid, 2), 0)
        self.assertTied(client.pid, "made /dev/shm/a")
        client.send("\n")
        client.expect("kept")
        self.assertRan(self.rig.vp("migrate", "--force", client.pid, 3), 0)
        self.assertEqual([self.rig.process(client.pid)[field] for field in ("node", "why")], [3, None])

    def test_a_drain_uses_the_machines_other_node_and_then_names_what_stays(self):
        client = self.held("-c", "migrate 5; echo kept >/dev/shm/a; echo $$; read _; cat /dev/shm/a", node=1)
        for node in (5, 6):
            self.addCleanup(self.rig.must, "undrain", node)
        self.assertRan(self.rig.vp("drain", 5), 0)
        self.assertRan(self.rig.vp("drain", 6), 1, stderr=f"keeps process {client.pid}: .*made /dev/shm/a")
        client.send("\n")
        self.assertEqual(client.finish(), (0, "kept\n"))

    def test_a_listener_ties_only_the_children_that_can_know_of_it(self):
        done = self.script("""
            #!/usr/bin/python3
            import socket, subprocess, sys
            server = socket.create_server(("127.0.0.1", 0))
            def machines(*command):
                children = [subprocess.Popen(command, stdout=subprocess.PIPE) for _ in range(6)]
                return len({child.communicate()[0] for child in children})
            print(machines(sys.executable, "-c", "import os; print(os.uname()[1])"),
                  machines("bash", "-c", "echo $HOSTNAME", str(server.getsockname()[1])), machines("hostname") > 1)
            """)
        self.assertRan(done, 0, "1 1 True\n")

    def test_background_commands_of_a_managed_shell_find_an_older_file(self):
        (self.rig.tmp / "older").write_text("scene\n")
        for command in ("cat /tmp/older", "cat </tmp/older", "{ [ -e /tmp/older ] && echo scene; }", "cat /tmp/old*"):
            with self.subTest(command):
                done = self.rig.vp("run", "-c", f"for i in 1 2 3 4 5 6; do {command} & done; wait", node=1)
                self.assertRan(done, 0, "scene\n" * 6, "^$")

    def test_a_program_moves_with_counters_mapped_as_a_jvm_has_them(self):
        self.write("jvm.py", """import ctypes, os
os.mkdir('/tmp/hsperfdata_root')
fd = os.open('/tmp/hsperfdata_root/1', os.O_CREAT | os.O_RDWR)
os.write(fd, b'counted'.ljust(4096, b'\\0'))
libc = ctypes.CDLL(None)
libc.mmap.restype = ctypes.c_void_p
counters = libc.mmap(None, 4096, 3, 1, fd, None)
os.close(fd)
print(os.getpid())
input()
print(ctypes.string_at(counters).decode())""")
        client = self.held(PYTHON, "-u", "jvm.py", node=1)
        self.assertFree(client.pid)
        client.send("\n")
        self.assertEqual(client.finish(), (0, "counted\n"))

    def test_a_local_program_runs_only_where_its_job_was_submitted(self):
        for machine, program in ((1, "hostname"), (2, "hostname"), (3, "false")):
            self.rig.on(machine).sh(f"cp -p /bin/{program} ../disk/program")
        done = self.script("#!/bin/bash\nfor i in {1..12}; do ../disk/program & done; wait", node=1)
        self.assertEqual((len(done.stdout.split()), set(done.stdout.split())), (12, {"render1"}))

    def test_a_client_with_no_node_is_told_that_its_local_directory_is_not_the_jobs(self):
        workstation = self.rig.on(4)
        self.assertRan(workstation.vp("run", "-c", ":", env={"PWD": "/run"}), 1, "", "/run is render4's own")
        self.assertRan(workstation.vp("run", "-c", ":"), 0, "", "^$")

    def test_a_cause_that_cannot_be_foreseen_is_named(self):
        self.write("server.py", "import socket, sys\ns = socket.create_server(('127.0.0.1', 7878))\nprint(flush=True)\nsys.stdin.read()")
        caller = "read _; migrate 3; bash -c 'trap \": >called\" EXIT; : </dev/tcp/127.0.0.1/7878'"
        done = self.rig.vp("run", "-c", f"{until_there_is('called')} | {PYTHON} server.py | {{ {caller}; }}", node=1)
        self.assertRan(done, 1, stderr="port 7878 .* refused on machine 198.18.0.2; the job listens there on machine 198.18.0.1")


class RealSoftware(TiesTest):
    def test_a_build_survives_a_drain(self):
        self.rig.sh("""for unit in $(seq 24); do
            seq -f "int f${unit}_%g(int n) { int s = 0; while (n--) s += n * n %% 7; return s; }" 150 >unit$unit.c; done""")
        make = self.start("run", "make", "-s", "-j8", "CFLAGS=-O2", *(f"unit{unit}.o" for unit in range(1, 25)))
        node = eventually(lambda: max((row["node"] for row in self.rig.ask("ps") if "cc1" in row["command"]), default=0),
                          "a compiler")
        self.addCleanup(self.rig.must, "undrain", node)
        self.assertIn(self.rig.vp("drain", "--timeout", 20, node).returncode, (0, 1, 75))
        for unit in range(1, 25):
            eventually(lambda: (self.rig.files / f"unit{unit}.o").exists() or make.process.poll() is not None, f"unit {unit}")
        self.assertEqual(make.finish(), (0, ""))
        self.assertEqual(self.rig.sh("nm unit*.o | grep -c ' T '").stdout, "3600\n")

    def test_the_balancer_leaves_frames_with_their_folders(self):
        done = self.script("""
            #!/usr/bin/python3
            import os, tempfile, time
            for frame in range(4):
                if os.fork() == 0:
                    tile = tempfile.mkdtemp() + "/tile"
                    open(tile, "w").close()
                    end = time.time() + 6
                    while time.time() < end:
                        pass
                    os.write(1, b"kept\\n" if os.path.exists(tile) else b"lost\\n")
                    os._exit(0)
            for frame in range(4):
                os.wait()
            """)
        self.assertRan(done, 0, "kept\n" * 4)

    def test_a_temporary_folder_is_made_beside_a_running_child(self):
        done = self.script("""
            #!/bin/bash
            sleep 1 &
            for try in 1 2 3 4; do folder=$(mktemp -d); [ -d "$folder" ] && echo found; rmdir $folder; done
            wait
            """)
        self.assertRan(done, 0, "found\n" * 4, "^$")

    def test_frames_find_the_scripts_temporary_folder(self):
        done = self.script("""
            #!/bin/bash
            export folder=$(mktemp -d)
            for frame in {1..8}; do sh -c 'sleep 0.2; echo pixels >$folder/$0' $frame & done
            wait
            ls "$folder"
            """)
        self.assertRan(done, 0, FRAMES, "^$")

    def test_process_substitutions_find_a_temporary_file(self):
        done = self.script("""
            #!/bin/bash
            for round in 1 2 3; do
                file=$(mktemp)
                seq 1000 >"$file"
                cat <(sort "$file") <(tac "$file") | wc -l
            done
            """)
        self.assertRan(done, 0, "2000\n" * 3, "^$")

    def test_a_script_finds_output_that_it_redirected(self):
        done = self.rig.vp("run", "-c", "for f in 1 2 3 4 5 6 7 8; do { sleep 0.3; echo $f; } >/tmp/out.$f & done; wait; cat /tmp/out.*")
        self.assertRan(done, 0, FRAMES, "^$")

    def test_spawned_python_workers_find_their_semaphores(self):
        done = self.script("""
            #!/usr/bin/python3
            import concurrent.futures, multiprocessing, time

            def square(n):
                time.sleep(0.3)
                return n * n

            if __name__ == "__main__":
                with concurrent.futures.ProcessPoolExecutor(8, multiprocessing.get_context("spawn")) as pool:
                    print(sum(pool.map(square, range(8))))
            """)
        self.assertRan(done, 0, "140\n", "^$")

    def test_spawned_python_workers_reach_their_manager(self):
        self.assertRan(self.script(MANAGER), 0, "8\n", "^$")

    def test_frames_spread_after_a_jvm_has_left_its_folder(self):
        done = self.script("""
            #!/bin/bash
            mkdir /tmp/hsperfdata_root
            for i in {1..8}; do sh -c "$1; hostname" & done; wait
            """, self.meeting())
        self.assertGreaterEqual(len(set(done.stdout.split())), 3)
