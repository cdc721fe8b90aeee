"""What a child leaves in a local place is on its parent's machine when `wait` returns, or is named."""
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
        self.assertEqual([self.rig.on(machine).sh("ls -A /tmp").stdout for machine in (2, 3, 4)], [""] * 3)

    def test_a_tree_comes_whole_with_the_users_rights_and_ties_the_parent(self):
        listing = "cd /tmp; find . -mindepth 1 -printf '%p %y %m %U %l\\n' | sort; cat w/big p/q/moved/* | cksum"
        there = f"""mkdir -m 700 /tmp/w; seq 400000 >/tmp/w/big; truncate -s +1M /tmp/w/big; chmod 751 /tmp/w/big
            mkfifo /tmp/w/fifo; ln -s /etc/passwd /tmp/w/link; : >/tmp/empty; mkdir -p /tmp/p/q /tmp/draft
            echo x >/tmp/draft/x; mv /tmp/draft /tmp/p/q/moved; {listing}; echo"""
        done = self.away(there, f"({listing}); migrate 3", user=USER)
        self.assertRan(done, 1, stderr="tied to machine 198.18.0.1")
        made, brought = done.stdout.split("\n\n")
        self.assertEqual(made + "\n", brought)
        self.assertIn(f"./w/big f 751 {USER}", brought)

    def test_the_first_process_leaves_its_files_where_the_job_began(self):
        self.write("frame", "echo $$; read _; echo pixels >/tmp/0001.png")
        client = self.held("dash", "frame", node=1)
        self.assertFree(client.pid)
        client.send("\n")
        self.assertEqual(client.finish(), (0, ""))
        self.assertEqual(self.rig.sh("cat /tmp/0001.png").stdout, "pixels\n")

    def test_nothing_is_written_through_a_link_or_over_anothers_work(self):
        cases = {"a link": ("ln -s /var/tmp/secret /tmp/out", "echo new >/tmp/out"),
                 "a link on the way": ("ln -s /var/tmp /tmp/out", "mkdir /tmp/out; echo new >/tmp/out/secret"),
                 "another user's file": ("echo old >/tmp/out; chown 7 /tmp/out", "echo new >/tmp/out"),
                 "a log": ("echo old >/tmp/out", "echo new >>/tmp/out")}
        for name, (prepare, there) in cases.items():
            with self.subTest(name):
                self.rig.on(2).sh("rm -rf /tmp/out")
                self.rig.sh(f"rm -rf /tmp/out; echo old >/var/tmp/secret; {prepare}")
                self.assertRan(self.away(there, ":"), 1, "", "/tmp/out stays on machine 198.18.0.2")
                self.assertEqual(self.rig.sh("cat /var/tmp/secret /tmp/out | sort -u").stdout, "old\n")
                self.assertEqual(self.rig.on(2).sh("grep -rh . /tmp/out").stdout, "new\n")

    def test_what_a_killed_child_cannot_bring_is_told_before_its_job_ends(self):
        self.rig.sh("echo old >/tmp/out")
        self.write("there", "echo $$; read _; truncate -s 20M /tmp/out; kill -9 $$")
        client = self.held("-c", "dash there; :", node=1)
        job = self.rig.process(client.pid)["job"]
        self.assertFree(client.pid, to=2)
        client.send("\n")
        self.assertRegex(self.rig.vp("wait", job).stderr, "/tmp/out (stays|was left) on machine 198.18.0.2")

    def test_half_a_file_has_no_name(self):
        self.write("there", "truncate -s 1T /tmp/out")
        self.job("(migrate 4; dash there); :", node=1)
        self.addCleanup(self.rig.power_on, 4)
        self.addCleanup(self.rig.power_off, 4)  # Which ends the copying.
        eventually(lambda: self.rig.sh("stat -fc '%c - %d' /tmp | xargs expr").stdout != "1\n", "a draft to take an inode")
        self.assertEqual(self.rig.sh("ls -A /tmp").stdout, "")

    def test_a_folder_that_is_made_through_a_link_in_a_shared_one_is_brought(self):
        self.rig.sh("ln -sfn /tmp cache")
        self.assertRan(self.away("mkdir cache/empty; ln -s target cache/link", "ls /tmp"), 0, "empty\nlink\n")

    def test_arguments_and_redirections_are_followed_through_such_a_link(self):
        self.rig.sh("ln -sfn /tmp cache; echo scene >/tmp/scene")
        frames = "sleep 600 & other=$!; for i in 1 2 3 4 5 6; do {} & all=\"$all $!\"; done; wait $all; kill $other"
        for shell, frame in (("bash", "cat cache/scene"), ("vsh", "cat cache/scene"), ("vsh", "cat <cache/scene"),
                             ("vsh", "[ -e cache/scene ] && echo scene")):
            with self.subTest(shell=shell, frame=frame):
                done = self.script(f"#!/bin/{shell}\n{frames.format(frame)}")
                self.assertRan(done, 0, "scene\n" * 6)

    def test_work_that_was_done_meanwhile_is_not_overwritten(self):
        self.write("there", f"echo child >/tmp/out; echo; {until_there_is('rewritten')}")
        meanwhile = "read _; sleep 0.2; echo parent >/tmp/out; : >rewritten"
        done = self.rig.vp("run", "-c", f"(migrate 2; dash there) | {{ {meanwhile}; }}; cat /tmp/out", node=1)
        self.assertRan(done, 1, "parent\n", "/tmp/out stays on machine 198.18.0.2")

    def test_the_parent_goes_to_what_a_living_process_uses(self):
        there = f"exec 3>/tmp/log; echo early >&3; {{ {until_there_is('returned')}; echo late >&3; : >logged; }} &"
        done = self.away(there, f": >returned; {until_there_is('logged')}; sleep 0.5; cat /tmp/log")
        self.assertRan(done, 0, "early\nlate\n", "^$")

    def test_what_a_living_process_uses_is_named_if_the_parent_cannot_go_to_it(self):
        self.write("there", f"exec 3>/tmp/log; {until_there_is('waited')} & echo early >&3; {until_there_is('tied')}")
        done = self.rig.vp("run", "-c", "(migrate 2; dash there) & : >/tmp/tie; : >tied; wait; : >waited", node=1)
        self.assertRan(done, 1, "", "/tmp/log stays on machine 198.18.0.2.*living process")
        self.assertEqual(self.rig.on(2).sh("cat /tmp/log").stdout, "early\n")

    def test_a_caller_that_cannot_go_to_its_jobs_socket_is_told_why(self):
        self.write("server.py", "import socket, sys\ns = socket.socket(socket.AF_UNIX)\ns.bind('\\0farm')\ns.listen()\n"
                   "print(flush=True)\nsys.stdin.read()")
        self.write("caller.py", f"import atexit, os, socket\natexit.register(os.mkdir, '{self.rig.files}/called')\n"
                   "socket.socket(socket.AF_UNIX).connect('\\0farm')\nprint(os.uname()[1])")
        job = f"{{ {until_there_is('called')}; rmdir called; }} | {PYTHON} server.py | {{ read _; migrate 3; %s {PYTHON} caller.py; }}"
        self.assertRan(self.rig.vp("run", "-c", job % "", node=1), 0, "render1\n", "^$")
        self.assertRan(self.rig.vp("run", "-c", job % "cd /tmp; cp $OLDPWD/caller.py .;", node=1), 1, "",
                       "could not connect to @farm, which is on machine 198.18.0.1.*tied")


class Scratch(TiesTest):
    plan_options, rig_options = ("--scratch", "{files}/scratch"), {"nfs": True}

    def folders(self):
        return os.listdir(self.rig.files / "scratch")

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
        self.rig.sh("chmod 755 scratch")
        self.addCleanup(self.rig.sh, "chmod 1777 scratch")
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
            mkfifo $TMPDIR/lines; exec 3<>$TMPDIR/lines
            for frame in {1..8}; do sh -c "echo $frame >$TMPDIR/lines" 3<&- & done
            head -n 8 <&3 | sort
            """)
        self.assertRan(done, 0, FRAMES, "^$")
        self.assertRan(self.script(MANAGER), 0, "8\n", "^$")

    def test_what_was_written_is_flushed_before_a_child_is_placed_or_the_writer_moves(self):
        frames = "for i in 1 2 3 4 5 6; do cat $TMPDIR/scene 3>&- & done; wait"
        for shell in ("vsh", "bash"):
            for write in ("exec 3>$TMPDIR/scene; echo whole >&3", "echo whole >$TMPDIR/scene"):
                with self.subTest(shell=shell, write=write):
                    self.assertRan(self.rig.vp("run", shell, "-c", f"sleep 0.5 & {write}; {frames}"), 0, "whole\n" * 6)
        done = self.rig.vp("run", "-c", "exec 3>$TMPDIR/a; echo one >&3; migrate 2; cat $TMPDIR/a; echo two >&3; migrate 3; cat $TMPDIR/a", node=1)
        self.assertRan(done, 0, "one\none\ntwo\n")
