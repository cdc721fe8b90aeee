"""Ctrl-C, the grace, Ctrl-Z and hang-up, for a job in the foreground."""
import os
import signal
import time

from harness import VP, ClusterTest, eventually

FOREVER = "while :; do sleep 1000; done"
LONG = ("--grace", "1000")


class Interrupt(ClusterTest):
    def test_every_process_has_it_once_whatever_its_group_or_session(self):
        client = self.job("""
            member() { trap 'echo $1 caught' INT; echo up; sleep 1000; sleep 0.3; }
            trap '' INT
            member plain &
            set -m; member leader & set +m
            (trap - INT; exec setsid sleep 1000) & loner=$!
            echo up; wait $loner; echo loner $?; wait""", *LONG, "--place", "random")
        client.expect("(up\n){3}")
        eventually(lambda: sum(row["command"] == "sleep 1000" for row in self.cluster.ask("ps", "--job", client.job)) == 3,
                   "all to sleep")
        client.signal(signal.SIGINT)
        status, output = client.finish()
        self.assertCountEqual(output.splitlines(), ["plain caught", "leader caught", "loner 130"])
        self.assertEqual(status, 0)
        self.assertEqual(self.cluster.ask("ps", "--job", client.job), [])

    def test_an_ordinary_script_stops_without_its_grace(self):
        client = self.job("sleep 1000 & sleep 1000 & echo up; wait", *LONG)
        client.expect("up")
        client.signal(signal.SIGINT)
        self.assertEqual(client.status(), 130)

    def test_what_outlasts_the_grace_is_killed(self):
        client = self.job(f"trap '' INT; echo up; {FOREVER}", "--grace", "0.7")
        client.expect("up")
        pressed = time.monotonic()
        client.signal(signal.SIGINT)
        self.assertEqual(client.status(), 137)
        self.assertGreaterEqual(time.monotonic() - pressed, 0.7)

    def test_a_second_ctrl_c_kills(self):
        client = self.job("trap 'echo caught' INT; echo up; while :; do sleep 0.1; done", *LONG)
        client.expect("up")
        client.signal(signal.SIGINT)
        client.expect("caught")
        client.signal(signal.SIGINT)
        self.assertEqual(client.status(), 137)

    def test_stopped_processes_are_continued_to_take_it(self):
        client = self.job("trap 'exit 5' INT; kill -s STOP $$; sleep 1000", *LONG)
        eventually(lambda: self.cluster.states(client.job) == {"stopped"}, "the stop")
        self.assertRegex(self.cluster.job(client.job)["waiting_for"], "stopped")
        client.signal(signal.SIGINT)
        self.assertEqual(client.status(), 5)

    def test_term_and_hup_act_alike_with_their_own_signal(self):
        for number in (signal.SIGTERM, signal.SIGHUP):
            client = self.job("sleep 1000 & wait", *LONG)
            client.signal(number)
            self.assertEqual(client.status(), 128 + number)

    def test_it_gets_through_while_nobody_reads_the_output(self):
        client = self.job("trap 'echo >interrupted; exit 9' INT; (trap - INT; while :; do echo flood; done) & wait", *LONG)
        eventually(lambda: self.cluster.states(client.job) == {"sleeping"}, "the pipe to fill")
        client.signal(signal.SIGINT)
        eventually((self.cluster.files / "interrupted").exists, "the trap")
        self.assertEqual(client.finish()[0], 9)

    def test_a_signal_gets_through_while_nobody_reads_the_terminal(self):
        terminal = self.terminal(VP, "run", "-c", "echo job $$; while :; do printf '%03000d' 0; done")
        job = int(terminal.expect(r"job (\d+)\n")[1])
        time.sleep(0.5)
        os.kill(terminal.pid, signal.SIGTERM)
        eventually(lambda: self.cluster.job(job)["status"] == 143, "the job to end")

    def test_a_job_whose_client_vanishes_is_hung_up(self):
        client = self.job("trap 'echo unheard; exit 6' HUP; echo up; sleep 1000 & wait", *LONG)
        client.expect("up")
        client.signal(signal.SIGKILL)
        self.assertRan(self.cluster.vp("wait", client.job), 6)

    def test_tstp_stops_the_job_and_its_client_and_cont_resumes_both(self):
        client = self.job("set -m; sleep 1000 & read line; echo got $line; kill $!")
        client.signal(signal.SIGTSTP)
        self.assertTrue(os.WIFSTOPPED(os.waitpid(client.process.pid, os.WUNTRACED)[1]))
        eventually(lambda: self.cluster.states(client.job) == {"stopped"}, "the job to stop")
        client.signal(signal.SIGCONT)
        client.send("it\n")
        self.assertEqual(client.finish(), (0, "got it\n"))


class UnderBash(ClusterTest):
    """The keys themselves, with vp as a job of the user's own shell, while its processes move."""

    def setUp(self):
        self.bash = self.terminal("bash", "--norc", "--noediting", "-i", PS1="bash> ", HISTFILE="")
        self.bash.expect("bash> ")

    def launch(self, script):
        self.write("job.sh", f"echo job=$$\n{script}")
        self.bash.type(f"'{VP}' run job.sh\n")
        return int(self.bash.expect(r"job=(\d+)\n")[1])

    def shuffle(self, job):
        moves = "".join(f"{row['pid']} {row['node'] % self.nodes + 1}\n" for row in self.cluster.ask("ps", "--job", job))
        self.assertRegex(self.cluster.must("migrate", "-", input=moves), r"\A(\d+ \d+ (ok|gone)\n)+\Z")

    def status(self):
        self.bash.type("echo status=$?\n")
        return int(self.bash.expect(r"status=(\d+)")[1])

    def test_ctrl_z_fg_and_ctrl_c(self):
        job = self.launch("set -m; sleep 1000 & sleep 1000 & set +m; echo up; while read line; do echo \"<$line>\"; done")
        self.bash.expect("up")
        self.shuffle(job)
        self.bash.type("\x1a")
        self.bash.expect(r"Stopped[^$]*bash> ")
        eventually(lambda: self.cluster.states(job) == {"stopped"}, "the job to stop")
        self.shuffle(job)
        self.assertEqual(self.cluster.states(job), {"stopped"})
        self.bash.type("fg\nagain\n")
        self.bash.expect("<again>")
        self.shuffle(job)
        self.bash.type("\x03")
        self.bash.expect("bash> ")
        self.assertEqual(self.status(), 130)
        self.assertEqual(self.cluster.ask("ps", "--job", job), [])

    def test_bg_lets_it_run_on(self):
        job = self.launch("until [ -e go ]; do sleep 0.05; done; echo finished")
        self.bash.type("\x1a")
        self.bash.expect(r"Stopped[^$]*bash> ")
        self.bash.type("bg\n")
        self.write("go", "")
        self.bash.expect("finished")
        self.assertRan(self.cluster.vp("wait", job), 0)

    def test_closing_the_terminal_hangs_the_job_up(self):
        job = self.launch("sleep 1000")
        self.bash.hang_up()
        self.assertRan(self.cluster.vp("wait", job), 129)
