"""Output that is written behind and input that is lent, with real clients, files, pipes and programs."""
import signal
import subprocess
from pathlib import Path

from harness import VP, ClusterTest, eventually

LIST = "".join(f"frame {n}\n" for n in range(5000))
SOME = 'some() { i=0; while [ $((i += 1)) -le 1000 ] && read -r line; do echo "$line"; done; }; migrate 2; '


class WriteBehind(ClusterTest):
    def sh(self, text, script):
        (self.cluster.files / "list").write_text(LIST)
        return subprocess.run(["sh", "-c", text, VP, SOME + script], cwd=self.cluster.files, capture_output=True,
                              text=True, env=self.cluster.environment(1), timeout=60, check=True).stdout

    def test_what_a_job_leaves_of_a_file_or_a_pipe_is_there_for_the_next_command(self):
        for text in ('{ "$0" run -c "$1"; cat; } <list', 'cat list | { "$0" run -c "$1"; cat; }'):
            self.assertEqual(self.sh(text, "some; migrate 3; some"), LIST)

    def test_real_programs_go_on_from_the_line_where_the_shell_stopped(self):
        program = "sh -c 'true'; bash -c 'read -r line; echo $line'"
        self.assertEqual(self.sh('"$0" run -c "$1" <list', f"some; {program}; some; cat"), LIST)
        self.assertEqual(self.sh('"$0" run -c "$1"', f"{{ some; {program}; some; cat; }} <list"), LIST)

    def test_a_real_program_hears_of_its_childs_end_only_when_the_last_line_has_arrived(self):
        client = self.start("run", "--place", "here", "-c", f"""migrate 2
            exec bash -c "{Path(VP).with_name('vsh')} -c 'migrate 3; echo set; until [ -e go ]; do sleep 0.05; done; echo part; exit 0'; : >removed" """,
                            node=1)
        client.expect("set\n")
        client.process.send_signal(signal.SIGSTOP)
        try:
            (self.cluster.files / "go").touch()
            eventually(lambda: any(row["state"] == "zombie" for row in self.cluster.ask("ps")), "the child's end")
            with self.assertRaises(subprocess.TimeoutExpired):
                client.process.wait(1)
            self.assertFalse((self.cluster.files / "removed").exists())
        finally:
            client.process.send_signal(signal.SIGCONT)
        self.assertEqual(client.finish(), (0, "part\n"))
        self.assertTrue((self.cluster.files / "removed").exists())

    def test_a_line_that_sigkill_passed_still_comes_and_the_job_may_succeed(self):
        client = self.start("run", "--place", "here", "-c", """
            { migrate 2; echo $VPID; until [ -e ready ]; do sleep 0.05; done; echo last; exec sleep 99; } & wait
            echo end""", node=1)  # So the job lasts until its client answers again.
        child = int(client.line())
        client.process.send_signal(signal.SIGSTOP)
        try:
            (self.cluster.files / "ready").touch()
            eventually(lambda: self.cluster.ask("ps", "--pid", child)[0]["command"] == "sleep 99", "the last line")
            eventually(lambda: "not answering" in str(self.cluster.ask("jobs")), "the client's silence to be noticed")
            self.cluster.must("kill", "-s", "KILL", child)
            eventually(lambda: not self.cluster.ask("ps", "--pid", child), "the child's end")
        finally:
            client.process.send_signal(signal.SIGCONT)
        self.assertEqual(client.finish(), (0, "last\nend\n"))

    def test_no_line_of_a_program_follows_the_report_of_its_stop(self):
        script = """set -m; { migrate 2; exec bash -c 'while :; do echo line; done'; } & p=$!
            for round in $(seq 25); do
                sleep 0.02; kill -STOP $p; wait $p; echo stopped; sleep 0.02; echo going; kill -CONT $p
            done; kill -KILL $p"""
        output = self.sh('"$0" run --place here -c "$1"', "migrate 1; " + script)
        self.assertEqual(output.count("stopped\ngoing\n"), 25)

    def test_a_shell_writes_behind_to_a_program_that_reads_slowly_on_another_node(self):
        script = """{ migrate 3; sleep 0.2; for round in 1 2 3 4; do
                while read -r line; do echo "$line"; done <list; done; } | { sh -c :; exec bash -c 'sleep 1; cat'; }"""
        self.assertEqual(self.sh('"$0" run --place here -c "$1"', script), LIST * 4)
