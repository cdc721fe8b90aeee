"""Starting and stopping clusters, on one machine and on several."""
import ctypes
import os
import select
import shutil
import signal
import subprocess
import tempfile
import time
import unittest
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from harness import PATIENCE, VP, VPD, Cluster, eventually, needs_root


def processes_in(folder):
    """Those whose working directory is, or was, below the folder."""
    found = []
    for link in (process / "cwd" for process in Path("/proc").glob("[0-9]*")):  # A glob would follow it, even to a dead mount.
        try:
            if os.readlink(link).startswith(str(folder)):
                found.append(link.parent.name)
        except OSError:
            pass
    return found


def child_named(name, parent):
    children = Path(f"/proc/{parent}/task/{parent}/children").read_text().split()
    return next(int(pid) for pid in children if Path(f"/proc/{pid}/comm").read_text().strip() == name)


class Folder(Cluster):
    """A cluster's folder, in which nothing has been started."""

    def __init__(self, folder, files):
        self.folder, self.root, self.files = folder, files, files


class FolderTest(unittest.TestCase):
    def setUp(self):
        self.scratch = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="vp-")))
        self.scratch.chmod(0o755)

    def folder(self, name):
        cluster = Folder(self.scratch / name, self.scratch)
        self.addCleanup(cluster.vp, "cluster", "down")
        return cluster

    def up(self, nodes, name="cluster"):
        cluster = self.folder(name)
        cluster.admin("up", "--nodes", nodes)
        return cluster

    def assert_job_outlives(self, cluster, home, fault, **how):
        """Runs `fault` while a job waits on node `home`."""
        job = cluster.start("run", "-c", f"migrate {home}; echo there; read line; echo $line; exit 3", **how)
        self.addCleanup(job.close)
        job.expect("there\n")
        fault()
        job.send("still here\n")
        self.assertEqual(job.finish(), (3, "still here\n"))


class Lifecycle(FolderTest):
    def test_up_gives_working_nodes_and_down_leaves_nothing(self):
        cluster = self.up(5)
        self.assertEqual([(row["node"], row["state"]) for row in cluster.ask("nodes")],
                         [(node, "up") for node in range(1, 6)])
        self.assertEqual([row["node"] for row in cluster.ask("nodes") if row["role"] == "coordinator"], [1, 3, 5])
        self.assertEqual(cluster.must("run", "-c", "migrate 4; whereami", node=2), "4\n")
        self.assertEqual(len(processes_in(cluster.folder)), 5 + 2 * 3)  # Each etcd member has a witness.
        # On a busy machine, each message to a batch process would wait for the end of a time slice.
        self.assertNotIn(os.SCHED_BATCH, [os.sched_getscheduler(int(pid)) for pid in processes_in(cluster.folder)])
        self.assertIn("already running", cluster.vp("cluster", "up").stderr)

        program = cluster.start("run", "--place", "here", "cat", node=2)
        self.addCleanup(program.close)
        program.send("running\n")
        program.expect("running")
        cluster.admin("pause", "2", "etcd1")
        cluster.admin("down")
        self.assertEqual(processes_in(cluster.folder), [])
        program.close()
        eventually(lambda: processes_in(self.scratch) == [], "the real program to end with its daemon")
        self.assertFalse(cluster.folder.exists())
        self.assertIn("vp cluster up", cluster.vp("nodes").stderr)

    def test_a_failed_start_says_why_and_leaves_only_what_was_there(self):
        shutil.copy(VP, self.scratch)
        (self.scratch / "vpd").write_text("#!/bin/sh\necho out of cheese >&2\n")
        (self.scratch / "vpd").chmod(0o755)
        done = subprocess.run([self.scratch / "vp", "cluster", "up"], env=self.folder(".").environment(),
                              capture_output=True, text=True)
        self.assertEqual(done.returncode, 1)
        self.assertIn("out of cheese", done.stderr)
        self.assertEqual(processes_in(self.scratch), [])
        self.assertEqual(sorted(os.listdir(self.scratch)), ["vp", "vpd"])

    def test_a_folder_of_the_users_own_is_never_taken_for_a_cluster(self):
        diary = self.scratch / "private/diary"
        diary.parent.mkdir()
        diary.touch()
        cluster = self.folder(".")
        self.assertIn("in the way", cluster.vp("cluster", "up").stderr)
        cluster.admin("down")
        self.assertEqual(os.listdir(diary.parent), ["diary"])

    def test_clusters_in_two_folders_do_not_meet(self):
        one, other = self.up(1), self.up(2, "deep" * 40)
        one.must("run", "-c", "true")
        self.assertEqual((len(one.ask("jobs")), len(other.ask("jobs"))), (1, 0))
        one.admin("down")
        self.assertEqual(len(other.ask("nodes")), 2)

    def test_a_final_status_survives_a_wiped_etcd_member_and_a_restart_of_everything(self):
        cluster = self.up(4)
        self.assertEqual(cluster.vp("run", "-c", "exit 7").returncode, 7)
        job = cluster.ask("jobs")[0]["job"]
        cluster.admin("restart", "--wipe", "etcd2")
        cluster.admin("kill", "etcd1")
        cluster.admin("restart", "4")  # Which needs the new member's vote.
        cluster.admin("down", "--keep")
        cluster.admin("up")
        self.assertEqual(cluster.vp("wait", job).returncode, 7)

    def test_up_starts_only_what_has_died(self):
        cluster = self.up(4)

        def mend():
            cluster.admin("kill", 4, "etcd2")
            self.assertIn("already running", cluster.vp("cluster", "up", "--nodes", 5).stderr)
            self.assertEqual(cluster.admin("up"), "etcd2 is up again\nnode-4 is up again\n")
            cluster.admin("kill", "etcd1")
            self.assertEqual(cluster.must("run", "-c", "whereami", node=4), "4\n")  # Which needs etcd2.
        self.assert_job_outlives(cluster, 2, mend, node=1)

    @needs_root
    def test_a_restart_succeeds_though_a_dead_daemons_keeper_lingers(self):
        cluster = self.up(4)
        job = cluster.start("run", "-c", "migrate 2; /bin/sh -c 'echo ready; exec sleep 1000'")
        self.addCleanup(job.close)
        job.expect("ready\n")
        daemon = next(row["pid"] for row in cluster.ask("cluster", "status") if row["node"] == 2)
        keeper = child_named("vpd-keeper", child_named("vpd-spawner", daemon))
        # A tracer can hold even a killed process, before it has closed its descriptors.
        ptrace, seize, detach, trace_exit = ctypes.CDLL(None).ptrace, 0x4206, 17, 0x40
        if ptrace(seize, keeper, None, ctypes.c_long(trace_exit)) != 0:
            self.skipTest("ptrace is not allowed")
        restart = cluster.start("cluster", "restart", 2)
        self.addCleanup(restart.close)
        os.waitpid(keeper, 0)
        time.sleep(0.5)
        ptrace(detach, keeper, None, None)
        self.assertEqual(restart.status(), 0)
        self.assertEqual(cluster.must("run", "-c", "migrate 2; whereami"), "2\n")

    def test_an_etcd_member_with_an_empty_disk_elects_no_leader_that_lacks_a_status(self):
        cluster = self.up(3)
        cluster.admin("kill", "etcd2")
        self.assertEqual(cluster.vp("run", "-c", "exit 7").returncode, 7)
        job = cluster.ask("jobs")[0]["job"]
        cluster.admin("down", "--keep")
        shutil.rmtree(cluster.folder / "private/etcd3.data")  # Only etcd1 has the status now, and it stays down.
        self.assertIn("run: vp cluster vouch", cluster.vp("cluster", "restart", "etcd2", "etcd3").stderr)
        self.assertIn("only while both other members run", (cluster.folder / "private/logs/etcd3.log").read_text())
        cluster.admin("restart", "etcd1")
        cluster.admin("vouch", cluster.folder / "private/etcd2.json")
        cluster.admin("up")
        cluster.admin("kill", "etcd1")
        cluster.admin("restart", "1-3")
        self.assertEqual(cluster.vp("wait", job).returncode, 7)

    def test_sigterm_moves_the_work_away_and_leaves(self):
        cluster = self.up(4)

        def stop():
            cluster.admin("stop", 3)
            eventually(lambda: len(processes_in(cluster.folder)) == 3 + 2 * 3, "the daemon to end")
            eventually(lambda: cluster.ask("nodes")[2]["state"] == "down", "the node to be down")
        self.assert_job_outlives(cluster, 3, stop, node=1)

    def test_a_plan_refuses_a_name_that_means_loopback_on_one_machine_of_several(self):
        done = self.folder("cluster").vp("cluster", "plan", "farm", "192.0.2.1", "127.0.1.1", "192.0.2.3")
        self.assertEqual(done.returncode, 1)
        self.assertIn("other machines cannot call", done.stderr)

    def test_a_bad_configuration_names_its_line(self):
        config = self.scratch / "node.toml"
        config.write_text('node = 1\nadress = "127.0.0.1:7400"\n')
        done = subprocess.run([VPD, "--config", config], capture_output=True, text=True)
        self.assertEqual(done.returncode, 2)
        self.assertIn(f"{config}:2: 'adress' is not a setting", done.stderr)

    def test_down_ends_the_witness_of_an_etcd_member_even_if_that_is_stopped(self):
        cluster = self.folder("cluster")
        cluster.admin("up", "--nodes", 1)
        etcd = next(row["pid"] for row in cluster.ask("cluster", "status") if row["name"] == "etcd2")
        witness = os.pidfd_open(int(Path(f"/proc/{etcd}/task/{etcd}/children").read_text()))
        self.addCleanup(os.close, witness)
        signal.pidfd_send_signal(witness, signal.SIGSTOP)
        cluster.admin("down")
        self.assertTrue(select.select([witness], [], [], PATIENCE)[0])

    @needs_root
    def test_a_cluster_needs_no_root_and_lends_its_owners_rights_to_nobody(self):
        owner, guest = 61001, 61002
        shutil.copy(VPD, self.scratch)
        cluster = self.folder("cluster")
        cluster.folder.mkdir()
        os.chown(cluster.folder, owner, owner)
        self.addCleanup(cluster.vp, "cluster", "down", user=owner)
        cluster.must("cluster", "up", "--nodes", 2, user=owner)
        self.assertEqual(cluster.must("run", "-c", "echo hello", user=owner), "hello\n")
        self.assertEqual(len(cluster.ask("nodes", user=guest)), 2)
        theft = cluster.vp("run", "-c", f"read x <{cluster.folder}/private/credentials; echo $x", user=guest)
        self.assertEqual(theft.stdout.strip(), "")
        self.assertRegex(theft.stderr, "(?i)permi")
        self.assertEqual(cluster.vp("cluster", "down", user=guest).returncode, 1)


class Farm(FolderTest):
    """Loopback addresses stand for machines, so nodes, clients and etcd all use TLS between them."""

    def setUp(self):
        super().setUp()
        hosts = [f"127.{64 + (os.getpid() >> 8) % 64}.{os.getpid() % 256}.{last}" for last in (1, 2, 3)]
        self.first, *_ = machines = [self.folder(f"plan/{host}") for host in hosts]
        self.first.admin("plan", self.scratch / "plan", *hosts, "--port", 24000)
        with ThreadPoolExecutor() as pool:
            list(pool.map(lambda machine: machine.admin("up", "--timeout", PATIENCE), machines))
        self.first.size = len(hosts)
        self.first.await_all_up()

    def test_a_client_uses_nodes_of_other_machines_with_or_without_one_of_its_own(self):
        self.assertEqual(self.first.must("run", "-c", "whereami; migrate 2; whereami", node=3), "3\n2\n")
        self.first.admin("ticket", "ticket")
        laptop = self.folder("laptop")
        self.assertEqual(laptop.must("run", "-c", "echo hello", env={"VP_TICKET": "ticket"}), "hello\n")

    def test_a_client_outlives_the_only_node_of_its_machine(self):
        self.assert_job_outlives(self.first, 2, lambda: self.first.admin("kill", 1, "etcd1"))

    def test_an_old_disk_gets_no_vote_with_no_leader_to_remember_the_member(self):
        data, backup = self.first.folder / "private/etcd1.data", self.scratch / "backup"
        self.first.admin("kill", "etcd1")
        shutil.copytree(data, backup)
        self.first.admin("up")
        self.first.admin("kill", "etcd1")
        self.folder(self.first.folder.with_suffix(".2")).admin("kill", "etcd2")
        shutil.rmtree(data)
        backup.rename(data)
        self.assertIn("etcd1 cannot tell that its disk is no old copy", self.first.vp("cluster", "up", "--timeout", 8).stderr)

    def test_an_etcd_member_with_an_old_disk_catches_up(self):
        data, backup = self.first.folder / "private/etcd1.data", self.scratch / "backup"
        second = self.folder(self.first.folder.with_suffix(".2"))
        self.first.admin("kill", "etcd1")
        shutil.copytree(data, backup)
        self.assertEqual(self.first.admin("up"), "etcd1 is up again\n")
        self.assertEqual(self.first.vp("run", "-c", "exit 7").returncode, 7)
        self.first.admin("kill", "etcd1")
        shutil.rmtree(data)
        backup.rename(data)
        self.assertEqual(self.first.admin("up"), "etcd1 is up again\n")
        second.admin("kill", "etcd2")
        self.assertEqual(self.first.vp("run", "-c", "exit 8").returncode, 8)  # Which needs the new member's vote.
        self.assertEqual([job["status"] for job in self.first.ask("jobs")], [7, 8])
