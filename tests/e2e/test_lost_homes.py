"""Files and pipes whose home loses its power, on separate machines whose shared folder caches as NFS does."""
from harness import eventually
from rig import RigTest

LOOP = 'while read -r frame; do echo $frame; [ $frame != 2 ] || read go <&3; done'


class LostHomes(RigTest):
    machines, rig_options = 4, {"nfs": True}

    def begin(self, script):
        return self.start("run", "--place", "here", "-c", script, node=1)

    def lose_machine_4(self, *clients):
        self.power_off(4)
        for client in clients:
            client.send("go\n")

    def test_streams_outlive_a_machine_that_their_users_have_left(self):
        self.rig.sh("seq 8 >list")
        logs = [self.begin(f"""migrate 4; exec 3>&1 {redirection}; echo 0; migrate 2
            sh -ec 'echo sh 1; echo set >&3; read go; echo sh 2'
            migrate 3; bash -c 'echo bash 3'""") for redirection in (">new.log", ">>old.log")]
        reader = self.begin(f"exec 3<&0; migrate 4; exec <list; migrate 2; bash -c '{LOOP}'")
        piped = self.begin(f"exec 3<&0; migrate 4; seq 8 | {{ migrate $$ 1; migrate 2; sleep 1; bash -c '{LOOP}'; }}")
        for client in logs:
            client.expect("set\n")
        for client in (reader, piped):
            client.expect("1\n2\n")
        self.lose_machine_4(*logs, reader, piped)
        self.assertEqual([client.finish() for client in logs], [(0, "")] * 2)
        self.assertEqual(self.rig.sh("cat new.log old.log").stdout, "0\nsh 1\nsh 2\nbash 3\n" * 2)
        self.assertEqual([client.finish() for client in (reader, piped)], [(0, "3\n4\n5\n6\n7\n8\n")] * 2)

    def test_frames_go_on_with_a_log_that_a_dead_program_shared_and_lost_streams_fail_aloud(self):
        shared = self.begin("""exec 3>&1 4<&0; { migrate 4; exec >frames.log
            bash -c 'echo script; echo set >&3; exec sleep 99' &
            { migrate 2; sleep 1; bash -ec 'echo a; echo set >&3; read go <&4; echo b'; echo frame $? >&3; } & wait; } &
            wait; :""")
        locked = self.begin("""migrate 4; exec 9>locked; migrate 2; flock 9; echo a >&9; echo set; read go
            bash -c 'echo b >&9'; echo $?""")
        locked_at_home = self.begin("""migrate 4; exec 9>locked-at-home; flock 9; migrate 2; echo set; read go
            bash -c 'echo b >&9'; echo $?""")
        local = self.begin(f"""exec 3<&0; migrate 4; exec 4<<END
$(seq 8)
END
            sleep 99 & migrate 1
            {{ migrate 2; exec bash -c '{LOOP}' <&4; }} & exec 4<&-; wait $!; echo $? $WAIT_REASON""")
        shared.expect("set\nset\n")
        locked.expect("set\n")
        locked_at_home.expect("set\n")
        local.expect("1\n2\n")
        self.lose_machine_4(shared, locked, locked_at_home, local)
        self.assertEqual(shared.finish(), (0, "frame 0\n"))
        self.assertEqual(self.rig.sh("cat frames.log").stdout, "script\na\nb\n")
        self.assertEqual(locked.finish(), (1, "1\n"))
        self.assertEqual(locked_at_home.finish(), (1, "1\n"))
        self.assertEqual(local.finish(), (0, "137 killed for lost input\n"))

    def test_the_loss_of_a_lock_is_told_though_its_holders_make_no_call_on_it(self):
        # The lock is older than the file's home, on a file system whose locks the kernel does not list.
        self.write("shot", """exec 9>shot.lock; flock 9; sleep 600 9>&- &
            sh -c 'hostname; echo $$; read go' <&0 &
            wait""")
        client = self.start("run", "-c", "exec 3<&0; (migrate 4; exec bash shot <&3) & wait; :", node=1)
        self.assertNotEqual(client.line(), "render4")
        frame = int(client.line())
        self.power_off(4)
        eventually(lambda: self.rig.process(frame)["ppid"] == 1, "the script to be lost")
        job = self.rig.process(frame)["job"]
        eventually(lambda: "its lock" in str(self.rig.job(job)), "the notice")
        self.rig.must("kill", "--job", job)
        self.assertEqual(client.status(), 1)

    def test_no_move_loses_a_lock_that_the_kernel_does_not_list(self):
        holder = """import fcntl, os
with open("listed", "w") as other:  # The kernel does list this file system's record locks.
    fcntl.lockf(other, fcntl.LOCK_EX)
held = open("held", "w")
fcntl.flock(held, fcntl.LOCK_EX)
os.system("flock -u 8 8>held")  # It holds nothing.
print(os.getpid())
input()
fcntl.flock(held, fcntl.LOCK_UN)
print()
input()"""
        client = self.start("run", "--place", "here", "python3", "-uc", holder, node=1)
        pid = int(client.line())
        self.assertRan(self.rig.vp("migrate", pid, 2), 1, "", "holds a lock")
        client.send("\n")
        client.line()
        self.assertRan(self.rig.vp("migrate", pid, 2), 0)

    def test_no_move_loses_such_a_lock_that_a_shell_has_left_to_a_program(self):
        # The lock is older than the agent's looks for closed files, and the shell's own hold ends with its exec.
        script = "exec 9>>left; flock 9; sleep 2.5; exec sh -c 'echo $$; read go'"
        client = self.start("run", "--place", "here", "-c", script, node=1)
        self.assertRan(self.rig.vp("migrate", client.line(), 2), 1, "", "holds a lock")
        probe = "flock -n left true"
        self.assertEqual(self.rig.on(3).sh(probe).returncode, 1)
        client.send("\n")
        self.assertEqual(client.status(), 0)
        eventually(lambda: self.rig.on(3).sh(probe).returncode == 0, "the lock to be free")

    def test_a_reader_gets_the_end_when_its_writer_dies_with_their_pipe_unless_another_writers_bytes_were_in_it(self):
        def pipeline(writing):
            return self.begin(f"""exec 3<&0 4>&1; {{ migrate 4; bash -c '{writing}; echo set >&4; exec tail -f /dev/null' |
                {{ read first; migrate 2; echo set; read go <&3; read more; echo end $?; }}; }} & wait; :""")
        alone = pipeline("echo a")
        after_another = pipeline('echo a; bash -c "echo b"')
        for client in (alone, after_another):
            client.expect("set\nset\n")
        self.lose_machine_4(alone, after_another)
        self.assertEqual(alone.finish(), (0, "end 1\n"))
        self.assertNotIn("end 1", after_another.finish()[1])
