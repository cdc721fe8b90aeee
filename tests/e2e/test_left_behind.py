"""A parent finds what its child has left when `wait` returns, or the job fails."""
import os

from harness import eventually, until_there_is
from ties import FRAMES, MANAGER, PYTHON, TiesTest

USER = 4242


class LeftBehind(TiesTest):
    def away(self, there, here, before=":", **how):
        """A real shell does `there` on machine 2, and then its parent does `here` on machine 1."""
        self.write("there", there)
        return self.rig.vp("run", "-c", f"{before}; (migrate 2; dash there); {here}", node=1, **how)

    def test_a_script_finds_what_its_frames_left_each_time_that_it_is_run(self):
        for take in ("", "b"):
            self.write("frame", f"#!/bin/sh\n{self.meeting()}; echo $1$2 >/tmp/out.$1; hostname >&2\n", 0o755)
            done = self.script("#!/bin/bash\nfor f in {1..8}; do ./frame $f $1 & done; wait; cat /tmp/out.*", take)
            self.assertRan(done, 0, FRAMES.replace("\n", f"{take}\n"))
            self.assertGreaterEqual(len(set(done.stderr.split())), 3)

    def test_whatever_a_child_makes_or_changes_on_a_disk_is_at_home_and_ties_nobody(self):
        self.rig.sh("ln -sfn ../disk cache")
        listing = "find cache/ -mindepth 1 -printf '%P %y %m %s\\n' | sort"
        for there in ("echo new >cache/a", "mkdir cache/a", "ln -s x cache/a", "mv cache/old cache/a", "echo more >>cache/old",
                      "chmod 600 cache/old"):
            with self.subTest(there):
                before, _ = (self.rig.on(n).sh(f"rm -rf cache/*; echo old >cache/old; {listing}", user=USER).stdout for n in (1, 2))
                self.assertRan(self.away(there, "migrate 3; hostname", user=USER), 0, "render3\n", "^$")
                self.assertNotEqual(self.rig.on(1).sh(listing).stdout, before)
                self.assertEqual(self.rig.on(2).sh(listing).stdout, before)

    def test_the_parent_goes_to_the_queue_that_its_child_has_made(self):
        self.addCleanup(self.rig.on(2).sh, "ipcrm --all=msg")
        self.assertRan(self.away("ipcmk -Q >/dev/null", "hostname; migrate 3"), 1, "render2\n", "tied to machine 198.18.0.2")

    def test_what_a_killed_child_has_left_out_of_reach_is_told_before_its_job_ends(self):
        self.addCleanup(self.rig.on(2).sh, "ipcrm --all=msg")
        self.write("there", "echo $$; read _; ipcmk -Q >/dev/null; kill -9 $$")
        client = self.held("-c", f"cd /run; (cd {self.rig.files}; dash there); :", node=1)
        job = self.rig.process(client.pid)["job"]
        self.assertFree(client.pid, to=2)
        client.send("\n")
        self.assertRegex(self.rig.vp("wait", job).stderr, "message queue.* was left on machine 198.18.0.2")

    def test_the_parent_finds_what_a_living_process_writes_on_a_disk(self):
        there = f"exec 3>../disk/log; echo early >&3; {{ {until_there_is('returned')}; echo late >&3; : >logged; }} &"
        done = self.away(there, f": >returned; {until_there_is('logged')}; sleep 0.5; cat ../disk/log")
        self.assertRan(done, 0, "early\nlate\n", "^$")

    def test_what_a_living_process_uses_is_named_if_the_parent_cannot_go_to_it(self):
        self.addCleanup(self.rig.on(2).sh, "ipcrm --all=msg")
        self.write("there", f"ipcmk -Q >/dev/null; {until_there_is('waited')} & {until_there_is('tied')}")
        done = self.rig.vp("run", "-c", "(migrate 2; dash there) & exec 3>../disk/tie; : >tied; wait; : >waited", node=1)
        self.assertRan(done, 1, "", "message queue.* was left on machine 198.18.0.2.*tied")
        self.assertIn("0x", self.rig.on(2).sh("ipcs -q").stdout)

    def test_a_caller_that_cannot_go_to_its_jobs_socket_is_told_why(self):
        self.write("server.py", "import socket, sys\ns = socket.socket(socket.AF_UNIX)\ns.bind('\\0farm')\ns.listen()\n"
                   "print(flush=True)\nsys.stdin.read()")
        self.write("caller.py", f"import atexit, os, socket\natexit.register(os.mkdir, '{self.rig.files}/called')\n"
                   "socket.socket(socket.AF_UNIX).connect('\\0farm')\nprint(os.uname()[1])")
        job = f"{{ {until_there_is('called')}; rmdir called; }} | {PYTHON} server.py | {{ read _; migrate 3; %s {PYTHON} caller.py; }}"
        self.assertRan(self.rig.vp("run", "-c", job % "", node=1), 0, "render1\n", "^$")
        self.assertRan(self.rig.vp("run", "-c", job % "cd /run; cp $OLDPWD/caller.py .;", node=1), 1, "",
                       "could not connect to @farm, which is on machine 198.18.0.1.*tied")


class Scratch(TiesTest):
    rig_options = {"nfs": True}

    def folders(self):
        return [name for name in os.listdir(self.rig.plain / "scratch") if name not in ("tmp", "var-tmp", ".vp-shared")]

    def test_each_job_has_a_private_folder_until_it_ends(self):
        done = self.rig.vp("run", "-c", 'stat -c "%a %u" $TMPDIR; mkdir $TMPDIR/d; touch $TMPDIR/d/f; chmod 0 $TMPDIR/d',
                           user=USER, env={"TMPDIR": "/tmp"})
        self.assertRan(done, 0, f"700 {USER}\n")
        self.assertEqual(self.folders(), [])

    def test_the_folder_is_removed_although_the_jobs_first_node_died(self):
        job = int(self.rig.must("run", "--detach", "-c", "migrate 2; mktemp; exec sleep 1000", node=4))
        eventually(lambda: "sleep 1000" == self.rig.process(job)["command"], "the job to settle")
        self.power_off(4)
        self.assertEqual(sorted(name[:3] for name in self.folders()), [".vp", "vp-"])  # The folder and its marker.
        self.rig.must("kill", "--job", job)
        eventually(lambda: not self.folders(), "the folder to be removed")

    def test_a_job_whose_folder_cannot_be_made_is_not_run(self):
        self.rig.sh("chmod 755 ../plain/scratch")
        self.addCleanup(self.rig.sh, "chmod 1777 ../plain/scratch")
        self.assertRan(self.rig.vp("run", "-c", "echo ran", user=USER), 137, "", "TMPDIR .* could not be made: Permission denied")

    def test_a_shot_with_temporary_files_spreads(self):
        done = self.script("""
            #!/bin/bash
            folder=$(mktemp -d)
            for frame in {1..8}; do sh -c "$1; hostname >$folder/$frame" & done
            wait
            cat $folder/*
            """, self.meeting())
        self.assertRan(done, 0, stderr="^$")
        self.assertEqual(len(done.stdout.split()), 8)
        self.assertGreaterEqual(len(set(done.stdout.split())), 3)

    def test_a_build_spreads(self):
        self.rig.sh("for unit in $(seq 12); do echo \"int f$unit;\" >unit$unit.c; done")
        self.write("Makefile", "%.o: %.c\n\tgcc -c $< && hostname\n")
        done = self.rig.vp("run", "make", "-s", "-j8", *(f"unit{unit}.o" for unit in range(1, 13)))
        self.assertRan(done, 0, stderr="^$")
        self.assertGreaterEqual(len(set(done.stdout.split())), 3)

    def test_a_fifo_and_a_socket_in_the_shared_folder_work(self):
        done = self.script("""
            #!/bin/bash
            mkfifo lines; exec 3<>lines
            for frame in {1..8}; do sh -c "echo $frame >lines" 3<&- & done
            head -n 8 <&3 | sort
            """)
        self.assertRan(done, 0, FRAMES, "^$")
        self.assertRan(self.script(MANAGER), 0, "8\n", "^$")

    def test_what_was_written_is_flushed_before_a_child_is_placed_or_the_writer_moves(self):
        frames = "for i in 1 2 3 4 5 6; do cat scene 3>&- & done; wait"
        for shell in ("vsh", "bash"):
            for write in ("exec 3>scene; echo whole >&3", "echo whole >scene"):
                with self.subTest(shell=shell, write=write):
                    self.assertRan(self.rig.vp("run", shell, "-c", f"sleep 0.5 & {write}; {frames}"), 0, "whole\n" * 6)
        done = self.rig.vp("run", "-c", "exec 3>a; echo one >&3; migrate 2; cat a; echo two >&3; migrate 3; cat a", node=1)
        self.assertRan(done, 0, "one\none\ntwo\n")
