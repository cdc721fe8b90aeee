"""Who may run jobs, what a ticket is good for, and changing the secret, on separate machines."""
import shutil
import signal
import time

from harness import RETRYABLE, eventually
from rig import RigTest, address

ALICE, BOB, CAROL, NOBODY = 61001, 61002, 61003, 65534
WORKSTATION = 4


class AccessTest(RigTest):
    machines, rig_options = 3, {"workstations": 1}

    def private(self, machine):
        return self.rig.folder_of(machine) / "private"

    def ticket(self, user, name=None):
        """The environment in which the workstation uses a new ticket of that user's."""
        path = self.rig.plain / (name or f"ticket-{user}-{time.monotonic_ns()}")
        self.rig.must("cluster", "ticket", path, user=user)
        return {"VP_TICKET": str(path)}

    def from_workstation(self, env, *words):
        return self.rig.on(WORKSTATION).vp(*words, env=env)

    def job_from_workstation(self, env):
        client = self.rig.on(WORKSTATION).start("run", "-c", "trap 'echo cleaned up; exit 3' INT; echo $$; while read -r x; do echo $x; done", env=env)
        self.addCleanup(client.close)
        client.job = int(client.line())
        return client

    def assertSeesItsJobThrough(self, client):
        client.send("still here\n")
        self.assertEqual(client.line(), "still here")
        client.signal(signal.SIGINT)
        self.assertEqual(client.finish(), (3, "cleaned up\n"))


class NoWork(RigTest):
    machines, plan_options = 4, ("--no-work", "4")

    def test_root_is_squashed_by_default_only_on_a_machine_that_takes_no_work(self):
        self.assertEqual(self.rig.on(4).must("run", "id", "-u"), f"{NOBODY}\n")
        self.assertEqual(self.rig.on(1).must("run", "id", "-u"), "0\n")


class Rules(AccessTest):
    def configure(self, machine, settings):
        config = self.private(machine) / f"node-{machine}.toml"
        original = config.read_text()

        def load(text):
            log = next(self.private(machine).rglob(f"node-{machine}.log"))
            before = log.read_text().count("reloaded")
            config.write_text(text)
            self.rig.on(machine).must("cluster", "reload")
            eventually(lambda: log.read_text().count("reloaded") > before, "the node to reload")
        self.addCleanup(load, original)
        load(f"{settings}\n{original}")

    def test_only_those_on_the_list_run_jobs_with_or_without_a_ticket(self):
        tickets = {user: self.ticket(user) for user in (ALICE, CAROL)}
        self.configure(1, f'allow_users = ["{ALICE}", "nobody"]\nallow_groups = ["{BOB}"]')
        for user in (ALICE, BOB, NOBODY, None):
            self.assertRan(self.rig.vp("run", "-c", "echo ran", user=user, node=1), 0, "ran\n")
        self.assertRan(self.rig.vp("run", "-c", "echo ran", user=CAROL, node=1), 1, "", "may not run jobs")
        self.assertRan(self.from_workstation({**tickets[CAROL], "VP_NODE": "1"}, "run", "-c", "echo ran"), 1, "", "may not run jobs")
        self.assertRan(self.from_workstation({**tickets[ALICE], "VP_NODE": "1"}, "run", "-c", "echo ran"), 0, "ran\n")

    def test_members_of_the_operator_groups_steer_the_farm_and_act_on_any_job(self):
        victim = self.job("read line", user=ALICE)
        self.assertRan(self.rig.vp("kill", "--job", victim.job, user=BOB, node=1), 1, "", "not permitted")
        self.assertRan(self.rig.vp("count", "nuke", 3, user=BOB, node=1), 1, "", "only root")
        self.configure(1, f'operator_groups = ["{BOB}"]')
        self.rig.must("count", "nuke", 3, user=BOB, node=1)
        self.assertRan(self.rig.vp("count", "nuke", "--remove", user=CAROL, node=1), 1, "", "only root")
        self.assertRan(self.from_workstation({**self.ticket(BOB), "VP_NODE": "1"}, "count", "nuke", "--remove"), 0, "")
        for words in (["migrate", victim.job, 2], ["attach", victim.job], ["run", "-c", f"kill {victim.job}"]):
            self.assertRan(self.rig.vp(*words, user=BOB, node=1), 1, "", "(?i)not permitted")
        self.assertRan(self.rig.vp("kill", "--job", victim.job, user=CAROL, node=1), 1, "", "not permitted")
        self.rig.must("kill", victim.job, user=BOB, node=1)
        self.assertRan(self.rig.vp("wait", victim.job), 143, "", f"an operator, user {BOB}, sent SIGTERM")

        job = int(self.rig.must("run", "-d", "--retry", 0, "-c", "id -u; [ $VP_ATTEMPT = 2 ] || sleep 1000", user=ALICE, node=1))
        eventually(lambda: self.rig.vp("logs", job).stdout, "the job to begin")
        for name in ("STOP", "CONT", "KILL"):
            self.rig.must("kill", "-s", name, "--job", job, user=BOB, node=1)
        self.assertRan(self.rig.vp("wait", job), 137, "", f"(?s){BOB}, sent SIGCONT.*{BOB}, sent SIGKILL.*{BOB}, sent SIGSTOP")
        self.assertRan(self.rig.vp("resume", job, user=CAROL, node=1), 1, "", "not permitted")
        self.rig.must("resume", job, user=BOB, node=1)
        self.assertRan(self.rig.vp("wait", job), 0, "", f"an operator, user {BOB}, resumed the job")
        self.assertEqual(self.rig.must("logs", job), f"{ALICE}\n" * 2)

    def test_a_bad_configuration_changes_nothing(self):
        self.configure(1, 'allow_users = ["no such user"]')
        self.assertRan(self.rig.vp("run", "-c", "echo ran", user=CAROL, node=1), 0, "ran\n")

    def test_a_squashed_root_is_nobody_on_every_node(self):
        victim = self.job("read line", user=ALICE)
        self.configure(2, "root_squash = true")
        squashed = self.rig.on(2)
        self.assertEqual(squashed.must("run", "id", "-u"), f"{NOBODY}\n")
        self.assertRan(squashed.vp("kill", "--job", victim.job), 1, "", "not permitted")
        self.assertRan(squashed.vp("drain", 3), 1, "", "only root")
        squashed.must("cluster", "ticket", self.rig.plain / "squashed")
        self.assertRan(self.from_workstation({"VP_TICKET": str(self.rig.plain / "squashed")}, "run", "id", "-u"), 0, f"{NOBODY}\n")

    def test_root_on_a_workstation_is_only_whoever_its_ticket_names(self):
        self.assertRan(self.from_workstation(self.ticket(ALICE), "run", "id", "-u"), 0, f"{ALICE}\n")
        self.assertNotEqual(self.from_workstation({"VP_TICKET": ""}, "run", "id", "-u").returncode, 0)

    def test_a_ticket_cannot_fetch_its_successor(self):
        ticket = self.ticket(ALICE)
        self.assertRan(self.from_workstation(ticket, "cluster", "ticket", "renewed"), 1, "", "only a node of this machine")
        fetch = f"unset VP_TICKET; VP_CLUSTER={self.rig.folder_of(1)} vp cluster ticket renewed 2>&1"
        # The second is an orphan in a session of its own by the time that it asks.
        for script in (fetch, f"setsid sh -c '(sleep 0.2; {fetch}) &' | cat"):
            done = self.from_workstation({**ticket, "VP_NODE": "1"}, "run", "--place", "here", "bash", "-c", script)
            self.assertIn("a job cannot be given a ticket", done.stdout)
        self.assertFalse((self.rig.files / "renewed").exists())

    def test_a_confined_process_outside_any_job_gets_a_ticket(self):
        self.assertRan(self.rig.sh("setpriv --no-new-privs vp cluster ticket confined", user=ALICE), 0)

    def test_a_revoked_ticket_opens_no_node_even_one_that_was_down(self):
        stolen, bobs = self.ticket(ALICE), self.ticket(BOB)
        running = self.job_from_workstation({**stolen, "VP_NODE": "1"})
        self.assertRan(self.rig.vp("cluster", "revoke", ALICE, user=BOB), 1, "", "only root")
        self.rig.on(3).must("cluster", "stop", 3)
        eventually(lambda: self.rig.ask("nodes")[2]["state"] == "down", "node 3 to leave")
        self.rig.must("cluster", "revoke", ALICE)
        self.rig.on(3).must("cluster", "restart", 3)
        fresh = self.ticket(ALICE)
        for node in "123":
            self.assertRan(self.from_workstation({**stolen, "VP_NODE": node}, "ps"), 1, "", "has been revoked")
            for good in (bobs, fresh):
                self.assertRan(self.from_workstation({**good, "VP_NODE": node}, "ps"), 0)
        self.assertSeesItsJobThrough(running)


class Rekeying(AccessTest):
    def spread(self, machine):
        for name in ("credentials", "etcd.crt", "etcd.key"):
            if machine != 1:
                shutil.copy(self.private(1) / name, self.private(machine))
        self.rig.on(machine).must("cluster", "reload")
        self.rig.on(machine).must("cluster", "restart", f"etcd{machine}")

    def step(self):
        eventually(lambda: self.rig.vp("cluster", "rekey", self.private(1)).returncode == 0, "every node to have reloaded")

    def test_the_secret_and_etcds_key_change_under_running_jobs(self):
        old = {name: (self.private(1) / name).read_text() for name in ("credentials", "etcd.crt", "etcd.key")}
        old_ticket = self.ticket(ALICE)
        distant = self.job_from_workstation(old_ticket)
        hopper = self.job("while read -r line; do for node in 1 2 3 1 3 2; do migrate $node || exit; done; echo $line; done", user=BOB)
        for _ in range(3):
            self.step()
            for machine in (1, 2, 3):
                if machine == 3:
                    self.assertRan(self.rig.vp("cluster", "rekey", self.private(1)), RETRYABLE, "", r"have not loaded.*3\.")
                self.spread(machine)
                hopper.send("round\n")
                self.assertEqual(hopper.line(), "round")
                self.assertRan(self.rig.on(machine).vp("run", "-c", "exit 7"), 7)

        self.assertNotIn(old["credentials"].strip(), (self.private(3) / "credentials").read_text())
        eventually(lambda: "does not know this ticket" in self.from_workstation(old_ticket, "ps").stderr, "the old ticket to fail")
        self.assertRan(self.from_workstation(self.ticket(ALICE), "run", "id", "-u"), 0, f"{ALICE}\n")
        self.assertSeesItsJobThrough(distant)
        hopper.process.stdin.close()
        self.assertEqual(hopper.finish(), (0, ""))
        self.assertEqual([job["notices"] for job in self.rig.ask("jobs") if job["notices"]], [])
        self.assertOpensEtcd(self.private(1), True)
        stolen = self.rig.plain / "stolen"
        stolen.mkdir()
        for name, text in old.items():
            (stolen / name).write_text(text)
        self.assertOpensEtcd(stolen, False)

    def assertOpensEtcd(self, folder, expected):
        ask = ("import ssl, sys, urllib.request; tls = ssl._create_unverified_context(); "
               f"tls.load_cert_chain('{folder}/etcd.crt', '{folder}/etcd.key'); "
               f"urllib.request.build_opener(urllib.request.ProxyHandler({{}}), urllib.request.HTTPSHandler(context=tls))"
               f".open('https://{address(2)}:7400/version')")
        self.assertEqual(self.rig.sh(f'python3 -c "{ask}"').returncode == 0, expected)
