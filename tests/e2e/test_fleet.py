"""Machines that come and go: docs/changing-farm.md. tests/faults/autoscale.py has them do so under a shot."""
import re
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import PATIENCE, VP, VPD, ClusterTest, eventually, needs_root
from rig import RigTest, address

OWNER, STRANGER = 4301, 4302


def row_of(cluster, machine):
    return next((row for row in cluster.ask("nodes") if row["machine"] == machine), None)


class Joiners(ClusterTest):
    """Each test adds machines to a local cluster, and has them forgotten at its end."""
    nodes, up_options = 3, ("--cores", "2")

    def join(self, machine, settings="", port=22000):
        private = self.cluster.folder / "private"
        rest = re.sub(r"(?m)^(node|address) = .*\n", "", (private / "node-1.toml").read_text())
        config = private / f"{machine}.toml"
        config.write_text(f'node = "auto"\nmachine = "{machine}"\naddress = "{(private / "host").read_text()}:{port}"\n{settings}\n{rest}')
        daemon = subprocess.Popen([VPD, "--config", config], cwd=private, stderr=subprocess.DEVNULL)
        self.addCleanup(self.cluster.vp, "forget", machine)
        self.addCleanup(self.stop, daemon, machine)
        return daemon

    def await_state(self, machine, *states):
        def find():
            row = row_of(self.cluster, machine) or {"state": "unknown"}
            return row["state"] in states and row
        return eventually(find, f"{machine} to be {states}")

    def stop(self, daemon, machine):
        daemon.terminate()
        daemon.wait(PATIENCE)
        self.await_state(machine, "down", "unknown")

    def metrics(self):
        return self.cluster.must("metrics")

    def test_a_machine_keeps_its_number_tags_and_reason_until_it_is_forgotten(self):
        first, _ = self.join("first", 'tags = ["h"]'), self.join("second", port=22001)
        node = self.await_state("first", "up")["node"]
        self.assertEqual(len({1, 2, 3, node, self.await_state("second", "up")["node"]}), 5)
        self.assertRan(self.cluster.vp("tag", "first", "+big", "-h"), 0, "")
        self.assertRan(self.cluster.vp("run", "-c", "need -t big whereami"), 0, f"{node}\n")
        self.assertRan(self.cluster.vp("run", "-c", "need -t h true"), 1, "", "no node has")
        self.assertRan(self.cluster.vp("forget", "first"), 1, "", "only a node that is down")
        self.cluster.must("drain", "--reason", "bad fan", "first")
        self.stop(first, "first")

        first = self.join("first", 'tags = ["h"]', port=22002)
        row = self.await_state("first", "draining")
        self.assertEqual((row["node"], row["tags"], row["why"]), (node, "big", "bad fan"))
        self.stop(first, "first")
        self.assertIn(f'vproc_node_closed{{node="{node}",machine="first"}} 1\n', self.metrics())
        self.assertRan(self.cluster.vp("forget", node), 0, "")
        self.assertNotRegex(self.metrics(), r'"first"|vproc_node_closed.* 1\n|state="down"} [1-9]')
        self.assertRan(self.cluster.vp("forget", "first"), 1, "", "no machine is called")

        self.join("first", 'tags = ["h"]')
        self.assertEqual(self.await_state("first", "up")["tags"], "h")

    def test_needs_wait_for_an_expected_tag_whose_machine_comes_works_and_leaves(self):
        self.cluster.must("count", "nuke", 3)
        self.cluster.must("tag", "--expect", "cloud", "--expect", "big")
        self.assertEqual([(row["tag"], row["nodes"], row["expected"]) for row in self.cluster.ask("tag")], [("big", 0, True), ("cloud", 0, True)])
        self.assertIn('vproc_cores_queued{tags="cloud"} 0\n', self.metrics())
        # It outlasts the time for which the node may be idle.
        shot = self.job("need -r nuke=2 sleep 1000 & need -t cloud -t big -c 2 sleep 7; echo $?", node=1)
        wanted = ('vproc_cores_queued{tags="big,cloud"} 2', 'vproc_count{name="nuke"} 3', 'vproc_count_held{name="nuke"} 2')
        eventually(lambda: set(wanted) <= set(self.metrics().splitlines()), "the demand to show")
        self.cluster.must("tag", "--unexpect", "cloud", "--unexpect", "big")
        daemon = self.join("rented", 'transient = true\nleave_after_idle = 5\ntags = ["cloud", "big"]')
        self.assertEqual(shot.line(), "0")
        self.assertEqual(daemon.wait(PATIENCE), 0)
        self.await_state("rented", "unknown")
        eventually(lambda: "rented" not in self.metrics(), "its metrics to go")

    def test_a_daemon_that_was_forgotten_while_it_stalled_claims_a_number_again(self):
        stalled = self.join("stalled")
        node = self.await_state("stalled", "up")["node"]
        self.cluster.must("tag", "stalled", "+kept")
        shot = self.job("need -t kept --keep=600 --retry 0 sh -c 'echo began; exec sleep 1000'", "--place", "here", node=1)
        self.assertEqual(shot.line(), "began")
        children = Path(f"/proc/{stalled.pid}/task/{stalled.pid}/children").read_text().split()
        keepers = [path for path in (Path("/proc", child) for child in children) if (path / "comm").read_text() == "vpd-frame\n"]
        self.assertEqual(len(keepers), 1)
        stalled.send_signal(signal.SIGSTOP)
        self.addCleanup(stalled.send_signal, signal.SIGCONT)
        self.await_state("stalled", "down")
        self.cluster.must("forget", "stalled")
        stalled.send_signal(signal.SIGCONT)
        self.assertEqual(self.await_state("stalled", "up")["node"], node)
        self.assertRan(self.cluster.vp("run", "-c", f"migrate {node}; whereami"), 0, f"{node}\n")
        self.cluster.must("kill", "-s", "KILL", "--job", shot.job)
        eventually(lambda: not keepers[0].exists(), "its last life's child to be collected")

    def test_a_daemon_whose_number_has_gone_to_another_takes_over_what_its_last_life_left(self):
        crashed = self.join("crashed")
        node = self.await_state("crashed", "up")["node"]
        self.cluster.must("tag", "crashed", "+kept")
        self.cluster.must("tag", "--expect", "kept")
        self.addCleanup(self.cluster.must, "tag", "--unexpect", "kept")
        shot = self.job("need -t kept --keep=600 --retry 1 sh -c 'echo began; exec sleep 1000'", "--place", "here", node=1)
        self.assertEqual(shot.line(), "began")
        doors = list(self.cluster.folder.glob("keepers-*"))
        self.assertEqual(len(doors), 1)
        crashed.kill()
        self.await_state("crashed", "down")
        self.cluster.must("forget", "crashed")
        self.join("next", port=22001)
        self.assertEqual(self.await_state("next", "up")["node"], node)
        self.join("crashed")
        self.assertNotEqual(self.await_state("crashed", "up")["node"], node)
        self.cluster.must("tag", "crashed", "+kept")
        self.assertEqual(shot.line(), "began")
        self.assertEqual(list(self.cluster.folder.glob("keepers-*")), doors)

    @needs_root
    def test_an_owner_drains_only_that_node_and_cannot_undo_an_operators_drain(self):
        daemon = self.join("desk", f'owner = "{OWNER}"')
        self.await_state("desk", "up")

        def order(user, status, *words):
            self.assertRan(self.cluster.vp(*words, node=1, user=user), status, "", "only root" if status else None)
        order(STRANGER, 1, "drain", "desk")
        order(OWNER, 1, "drain", "2")
        order(OWNER, 1, "tag", "desk", "+mine")
        order(OWNER, 1, "tag", "--expect", "mine")
        order(OWNER, 0, "drain", "--deadline", "30", "desk")
        self.await_state("desk", "draining")
        order(OWNER, 0, "undrain", "desk")
        self.await_state("desk", "up")

        order(OWNER, 0, "drain", "desk")
        order(None, 0, "drain", "desk")
        order(OWNER, 0, "drain", "desk")
        order(OWNER, 1, "undrain", "desk")
        order(None, 0, "undrain", "desk")
        for user, status in ((OWNER, 0), (None, 1)):
            order(user, 0, "drain", "--reason", "busy", "desk")
            self.stop(daemon, "desk")
            order(OWNER, 1, "forget", "desk")
            daemon = self.join("desk", f'owner = "{OWNER}"')
            self.await_state("desk", "draining")
            order(OWNER, 0, "drain", "--reason", "mine", "desk")
            order(OWNER, status, "undrain", "desk")
        self.assertEqual(row_of(self.cluster, "desk")["why"], "busy")

    def test_mistakes_are_named(self):
        for words, status, said in ((("tag", "1", "gpu"), 2, r"write \+gpu"), (("tag", "1", "+a b"), 2, "is not a name"),
                                    (("tag", "1", "--expect", "gpu"), 2, "excludes"), (("tag", "nowhere", "+a"), 1, "no machine"),
                                    (("tag", "1", *(f"+t{n}" for n in range(13))), 2, "12 tags"), (("forget", "99"), 1, "no node 99")):
            self.assertRan(self.cluster.vp(*words), status, "", said)
        self.assertEqual(self.cluster.ask("tag", "1"), [])


class JoinersFolder(unittest.TestCase):
    def test_vpd_setup_takes_it_and_a_bad_plan_writes_nothing(self):
        with tempfile.TemporaryDirectory() as folder:
            def plan(*words):
                return subprocess.run([VP, "cluster", "plan", "farm", "127.0.0.1", *words], cwd=folder, capture_output=True, text=True)
            self.assertIn("needs --transient joiner", plan("--joiner", "any", "--leave-after-idle", "9").stderr)
            self.assertIn("planned machine's folder", plan("--joiner", "farm/127.0.0.1").stderr)
            self.assertEqual(list(Path(folder).iterdir()), [])
            self.assertEqual(plan("--joiner", "any").returncode, 0)
            setup = Path(__file__).resolve().parents[2] / "packaging/vpd-setup"
            subprocess.run(["env", f"DESTDIR={folder}", setup, "any"], cwd=folder, check=True, capture_output=True)
            self.assertNotRegex((Path(folder) / "etc/vproc/vpd.toml").read_text(), "(?m)^(address|machine|single_machine) ")


class OnSeparateMachines(RigTest):
    machines, plan_options = 3, ("--joiner", "{plain}/joiner", "--transient", "joiner", "--tag", "joiner=cloud")

    def test_copies_of_one_folder_join_and_work_as_soon_as_they_are_up(self):
        joiners = (11, 12)
        for machine in joiners:
            shutil.copytree(self.rig.plain / "joiner", self.rig.folder_of(machine))
        self.rig.machines = [*self.rig.machines, *joiners]
        self.rig.power_on(*joiners)
        rows = [row_of(self.rig.on(machine), f"render{machine}") for machine in joiners]
        self.assertEqual({(row["state"], row["role"], row["tags"]) for row in rows}, {("up", "transient", "cloud")})
        self.assertEqual(len({1, 2, 3, *(row["node"] for row in rows)}), 5)
        self.assertRan(self.rig.vp("run", "-c", "need -t cloud sh -c 'echo done >/tmp/frame'; cat /tmp/frame"), 0, "done\n")
        for machine, row in zip(joiners, rows):
            self.assertIn(address(machine), (self.rig.folder_of(machine) / f"nodes/{row['node']}").read_text())
            self.assertEqual([each["node"] for each in self.rig.on(machine).ask("cluster", "status")], [row["node"]])
            self.rig.on(machine).must("cluster", "stop", row["node"])
        self.rig.await_all_up()

    def test_up_waits_for_a_node_that_must_start_again_to_mount_the_farms_tmp(self):
        self.rig.power_off(3)
        self.rig._build(3)
        scratch, log = self.rig.plain / "scratch", self.rig.folder_of(3) / "private/logs/node-3.log"
        log.unlink()
        self.rig.spaces[3].sh(f"mount -t tmpfs tmpfs {scratch}")
        self.rig.unplug(3)  # So that `up` cannot return before the folder is there.
        up = self.rig.on(3).start("cluster", "up")
        self.addCleanup(up.close)
        eventually(lambda: log.exists() and "listens at" in log.read_text(), "the daemon to start without it")
        self.rig.spaces[3].sh(f"umount {scratch}")
        self.rig.plug_in(3)
        self.assertEqual(up.status(), 0)
        self.assertRan(self.rig.vp("run", "--place", "here", "-c", ": >/tmp/made; whereami", node=3), 0, "3\n")
