"""Files and pipes whose home loses its power, on separate machines whose shared folder caches as NFS does."""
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
