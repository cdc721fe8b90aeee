"""Two users on one cluster, whose daemons run as root."""
import os
import shutil

from harness import VSH, ClusterTest, needs_root

ALICE, BOB = 61001, 61002


@needs_root
class TwoUsers(ClusterTest):
    nodes, up_options = 3, ("--transport", "tls")

    def test_one_cannot_signal_move_or_take_over_the_job_of_the_other(self):
        client = self.job("read line; echo unharmed", user=ALICE)
        job = client.job
        for words in (["kill", job], ["kill", "--", -job], ["kill", "--job", job], ["kill", "--session", job],
                      ["kill", "-s", "0", job], ["migrate", job, 2], ["attach", job],
                      ["run", "-c", f"kill {job}"], ["run", "-c", f"migrate {job} 3"]):
            with self.subTest(words):
                self.assertRan(self.cluster.vp(*words, user=BOB), 1, "", "(?i)not permitted")
        self.assertEqual(self.cluster.process(job, user=BOB)["user"], str(ALICE))
        client.send("\n")
        self.assertEqual(client.finish(), (0, "unharmed\n"))

    def test_the_owner_and_root_can(self):
        for user in (ALICE, None):
            client = self.job("read line", user=ALICE)
            self.cluster.must("migrate", client.job, 2, user=user)
            self.cluster.must("kill", client.job, user=user)
            self.assertEqual(client.status(), 143)

    def test_one_cannot_spend_the_request_id_of_the_other(self):
        client = self.job("read line", user=ALICE)
        self.assertRan(self.cluster.vp("kill", "--request-id", "x", "--job", client.job, user=BOB), 1)
        self.cluster.must("kill", "--request-id", "x", "--job", client.job, user=ALICE)
        self.assertEqual(client.status(), 143)

    def test_files_are_opened_as_the_user_on_every_node(self):
        self.cluster.must("run", "-c", "umask 077; echo 'echo secret' >diary", user=ALICE)
        self.assertEqual((self.cluster.files / "diary").stat().st_uid, ALICE)
        for attempt in ("read x <diary && echo $x", "cat diary", ". ./diary", "echo x >>diary"):
            with self.subTest(attempt):
                done = self.cluster.vp("run", "-c", f"migrate 2; {attempt}", user=BOB, node=1)
                self.assertEqual((done.returncode != 0, done.stdout), (True, ""))
                self.assertIn("Permission denied", done.stderr)
        self.assertEqual(self.cluster.must("run", "-c", "migrate 2; cat diary", user=ALICE), "echo secret\n")

    def test_a_descriptor_opened_with_o_path_gives_no_access_to_the_fifo_of_the_other(self):
        fifo = self.cluster.files / "fifo"
        os.mkfifo(fifo, 0o600)
        os.chown(fifo, ALICE, ALICE)
        held = os.open(fifo, os.O_RDWR | os.O_NONBLOCK)
        self.addCleanup(os.close, held)
        os.write(held, b"secret\n")
        shutil.copy(VSH, self.cluster.files)
        attack = ("import os; os.dup2(os.open('fifo', os.O_PATH), 5); "
                  "os.execv('./vsh', ['vsh', '-c', 'read -r line <&5; echo $line'])")
        done = self.cluster.vp("run", "/usr/bin/python3", "-c", attack, user=BOB)
        self.assertNotIn("secret", done.stdout)
        self.assertEqual(os.read(held, 100), b"secret\n")

    def test_programs_run_as_the_user(self):
        self.assertEqual(self.cluster.must("run", "-c", "id -u; id -G", user=BOB), f"{BOB}\n{BOB}\n")

    def test_the_clusters_secrets_are_closed_to_users(self):
        done = self.cluster.vp("run", "ls", self.cluster.folder / "private", user=BOB)
        self.assertRan(done, 2, "", "Permission denied")
