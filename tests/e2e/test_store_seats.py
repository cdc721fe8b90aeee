"""Coordinators sit on etcd's machines, and the one beside etcd's leader writes the jobs' records."""
import json
import subprocess

from harness import eventually
from rig import RigTest, address


class BesideTheStore(RigTest):
    machines, rig_options = 5, {"nodes_each": 2}

    def coordinators_machines(self):
        return sorted(self.rig.machine_of(row["node"]) for row in self.rig.ask("nodes") if row["role"] == "coordinator")

    def etcdctl(self, *words):
        keys = self.rig.folder_of(1) / "private"
        endpoints = ",".join(f"https://{address(machine)}:7400" for machine in (1, 2, 3))
        return self.rig.sh(subprocess.list2cmdline(["etcdctl", "--cacert", keys / "etcd.crt", "--cert", keys / "etcd.crt", "--key",
                                                    keys / "etcd.key", "--endpoints", endpoints, *words])).stdout

    def machine_that_writes(self):
        self.rig.must("run", "-c", ":")
        path = self.rig.plain / "trace.json"
        self.rig.must("trace", "--output", path)
        commits = [event for event in json.loads(path.read_text())["traceEvents"] if event["name"] == "commit to the store"]
        return commits and self.rig.machine_of(max(commits, key=lambda event: event["ts"])["tid"])

    def test_coordinators_return_to_etcds_machines(self):
        eventually(lambda: self.coordinators_machines() == [1, 2, 3], "coordinators beside etcd")
        self.rig.unplug(2)
        eventually(lambda: 2 not in self.coordinators_machines(), "a stand-in")
        self.rig.heal()
        eventually(lambda: self.coordinators_machines() == [1, 2, 3], "their return")

    def hand_lead_to(self, machine):
        """Whether that machine's member leads. etcd refuses to hand over to one that is still catching up."""
        statuses = [row["Status"] for row in json.loads(self.etcdctl("endpoint", "status", "-w", "json") or "[]") or []
                    if f"//{address(machine)}:" in row["Endpoint"]]
        for status in statuses:
            if status.get("leader") == status["header"]["member_id"]:
                return True
            self.etcdctl("move-leader", f"{status['header']['member_id']:x}")
        return False

    def test_the_writer_follows_etcds_leader(self):
        for machine in (3, 2):
            eventually(lambda: self.hand_lead_to(machine), f"etcd on machine {machine} to lead")
            eventually(lambda: self.machine_that_writes() == machine, f"machine {machine} to write")
