"""vp run: what a job is given, and what comes back."""
import os
import random
import subprocess

from harness import VP, ClusterTest


class Run(ClusterTest):
    def run_text(self, text, *words, **how):
        return self.cluster.vp("run", "-c", text, *words, **how)

    def test_the_status_is_the_first_processs(self):
        self.assertRan(self.run_text("exit 7"), 7, "")
        self.assertRan(self.run_text("kill -s USR1 $$"), 138)

    def test_stdout_and_stderr_stay_apart(self):
        self.assertRan(self.run_text("printf out; printf err >&2"), 0, "out", r"\Aerr\Z")

    def test_the_job_has_this_directory_environment_and_umask(self):
        done = self.run_text('pwd; echo "$COLOUR"; umask', env={"COLOUR": "deep red"}, umask=0o027)
        self.assertRan(done, 0, f"{self.cluster.files}\ndeep red\n0027\n")

    def test_words_after_the_text_are_its_parameters(self):
        self.assertRan(self.run_text('echo "$0|$1|$2"', "name", "-x", "a b"), 0, "name|-x|a b\n")

    def test_a_script_needs_no_run_bit_and_keeps_its_own_options(self):
        for first_line in ("", "#!/bin/sh", "#!/usr/bin/env vsh"):
            self.write("script", f'{first_line}\necho "$0" $# "$@" $((VPID == $$))\n')
            done = self.cluster.vp("run", "script", "--grace", "--", "", "-c", "[a,b]", "++")
            self.assertRan(done, 0, "script 6 --grace --  -c [a,b] ++ 1\n")

    def test_options_on_the_first_line_of_a_script_apply(self):
        self.write("strict", "#!/bin/sh -e\nfalse\necho survived\n")
        self.assertRan(self.cluster.vp("run", "strict"), 1, "")

    def test_a_script_may_come_from_a_pipe(self):
        self.assertRan(self.cluster.vp("run", "/dev/stdin", "a", input="echo got $1"), 0, "got a\n")

    def test_a_piped_script_that_is_too_long_to_send_is_refused(self):
        self.assertRan(self.cluster.vp("run", "/dev/stdin", input=":\n" * (5 << 20)), 1, "", "in a file")

    def test_a_real_program_is_found_on_the_path(self):
        self.assertRan(self.cluster.vp("run", "tr", "a-z", "A-Z", input="quiet\n"), 0, "QUIET\n")

    def test_another_interpreter_needs_the_run_bit(self):
        self.write("program", "#!/usr/bin/env python3\nprint(6 * 7)\n")
        self.assertRan(self.cluster.vp("run", "program"), 126)
        (self.cluster.files / "program").chmod(0o755)
        self.assertRan(self.cluster.vp("run", "program"), 0, "42\n")

    def test_a_missing_program_is_127(self):
        self.assertRan(self.cluster.vp("run", "no-such-program"), 127, "", "no-such-program")
        self.assertRan(self.cluster.vp("run", "./no-such-script"), 127, "", "no-such-script")

    def test_it_returns_only_when_no_process_is_left(self):
        self.assertRan(self.run_text("setsid sleep 0.3 & (sleep 0.5; echo late) & exit 3"), 3, "late\n")

    def test_binary_data_passes_through_unchanged(self):
        data = random.Random(1).randbytes(3 << 20)
        self.assertEqual(self.cluster.must("run", "cat", input=data, text=False), data)

    def test_lines_from_many_nodes_arrive_once_and_whole(self):
        script = "i=0; while [ $i -lt 2000 ]; do echo line $i & i=$((i + 1)); done; wait"
        lines = self.cluster.must("run", "--place", "random", "-c", script).splitlines()
        self.assertCountEqual(lines, [f"line {i}" for i in range(2000)])

    def test_files_serve_as_stdin_and_stdout(self):
        source, log = self.write("in", "one\ntwo\n"), self.write("out", "before\n")
        with source.open() as stdin, log.open("a") as stdout:
            self.run_text('read a; read b; echo "$b $a"', input=None, capture_output=False, stdin=stdin, stdout=stdout)
        self.assertEqual(log.read_text(), "before\ntwo one\n")

    def test_a_job_takes_only_the_input_that_it_reads(self):
        poll = "python3 -c 'import select; select.select([0], [], [])'"
        script = f"'{VP}' run -c 'read x; echo got $x'; '{VP}' run {poll}; cat"
        (self.cluster.files / "lines").write_text("a\nb\nc\n")
        for command in (f"cat lines | {{ {script}; }}", f"{{ {script}; }} <lines"):
            output = subprocess.check_output(["sh", "-c", command], text=True, cwd=self.cluster.files,
                                             env=self.cluster.environment())
            self.assertEqual(output, "got a\nb\nc\n")

    def test_a_job_that_reads_nothing_takes_no_input(self):
        done = subprocess.run(["sh", "-c", f"'{VP}' run -c true; cat"], input="kept\n", text=True,
                              capture_output=True, env=self.cluster.environment())
        self.assertRan(done, 0, "kept\n")

    def test_a_closed_stdout_breaks_the_pipe(self):
        client = self.job("while :; do echo y; done")
        client.process.stdout.close()
        self.assertEqual(client.status(), 141)

    def test_output_that_cannot_be_stored_is_a_failure(self):
        with open("/dev/full", "w") as full:
            done = self.run_text("echo lost", capture_output=False, stdout=full, stderr=subprocess.PIPE)
        self.assertRan(done, 1, stderr="No space left")

    def test_placement_follows_the_option(self):
        script = "i=0; while [ $i -lt 100 ]; do whereami & i=$((i + 1)); done; wait"
        nodes = lambda policy: set(self.cluster.must("run", "--place", policy, "-c", script, node=2).split())
        self.assertEqual(nodes("here"), {"2"})
        self.assertLessEqual({"1", "3", "4"}, nodes("random"))

    def test_a_shell_without_a_terminal_reads_commands_and_prints_no_prompt(self):
        self.assertRan(self.cluster.vp("shell", input="echo a\nexit 4\n"), 4, "a\n", r"\A\Z")

    def test_misuse_is_status_2(self):
        for words in (["run"], ["run", "--grace", "-1", "true"], ["run", "--place", "mars", "true"], ["frobnicate"],
                      ["run", "--bogus", "true"], ["run", "--bogus", "-c", "true"], ["kill"], ["kill", "abc"],
                      ["kill", "-s", "NOPE", "7"], ["ps", "--pid", "x"], ["ps", "--job", "0"], ["migrate", "7"], ["wait"], []):
            with self.subTest(words):
                self.assertRan(self.cluster.vp(*words), 2, "", r"\S")

    def test_no_cluster_is_a_final_no_that_says_what_to_do(self):
        done = self.cluster.vp("ps", "--json", env={"VP_CLUSTER": os.devnull})
        self.assertRan(done, 1, "", "vp cluster up")
