"""The steps of docs/operations.md, under a running job. Loopback addresses and folders stand for machines."""
import json
import os
import re
import shutil
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import ROOT, VP, VPD, Cluster, eventually

SETUP = ROOT / "packaging/vpd-setup"
JOB = """i=0; while [ $i -lt 40 ]; do sleep 1000 & pids="$pids $!" i=$((i + 1)); done
echo ready; cat
kill $pids; for pid in $pids; do wait $pid; echo $?; done"""


class Machine(Cluster):
    """Starts its services as the systemd units do."""

    def __init__(self, test, root, host):
        self.test, self.root, self.files, self.host = test, root, root, host
        self.etc, self.folder, self.services = root / "etc/vproc", root / "run/vproc", {}
        self.folder.parent.mkdir(parents=True)

    def start_service(self, name):
        command = {"vpd": [VPD, "--config", self.etc / "vpd.toml"],
                   "etcd": [VP, "cluster", "etcd", self.etc / "etcd.json"]}[name]
        with open(self.root / f"{name}.log", "a") as log:
            service = self.services[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self.test.addCleanup(service.wait)
        self.test.addCleanup(service.kill)

    def stop_service(self, name):
        self.services[name].terminate()
        self.services[name].wait()

    def edit(self, name, pattern, replacement):
        (self.etc / name).write_text(re.sub(pattern, replacement, (self.etc / name).read_text(), count=1, flags=re.M))

    def await_up(self, size):
        self.size = size
        self.await_all_up()

    def etcdctl(self, *words, through):
        keys = {"ETCDCTL_CACERT": "etcd.crt", "ETCDCTL_CERT": "etcd.crt", "ETCDCTL_KEY": "etcd.key"}
        return subprocess.run(["etcdctl", *words], cwd=self.etc, capture_output=True, text=True,
                              env={"PATH": os.environ["PATH"], "ETCDCTL_ENDPOINTS": f"https://{through.host}:7400", **keys})


class Operations(unittest.TestCase):
    def setUp(self):
        scratch = Path(self.enterContext(tempfile.TemporaryDirectory(prefix="vp-")))
        hosts = [f"127.{128 + (os.getpid() >> 8) % 64}.{os.getpid() % 256}.{last}" for last in range(1, 5)]
        *self.first_three, self.spare = [Machine(self, scratch / host, host) for host in hosts]
        self.first = self.first_three[0]
        subprocess.run([VP, "cluster", "plan", scratch / "farm", *hosts[:3]], check=True, capture_output=True)
        for machine in self.first_three:
            subprocess.run([SETUP, scratch / "farm" / machine.host], env={**os.environ, "DESTDIR": machine.root},
                           check=True, capture_output=True)
            machine.start_service("etcd")
            machine.start_service("vpd")
        self.first.await_up(3)
        self.job = self.first.start("run", "-c", JOB)
        self.addCleanup(self.job.close)
        self.job.expect("ready\n")

    def assert_job_unharmed(self):
        self.job.send("still here\n")
        self.job.process.stdin.close()
        self.assertEqual(self.job.finish(), (0, "still here\n" + "143\n" * 40))

    def test_a_node_is_added_and_all_are_restarted_in_turn(self):
        shutil.copytree(self.first.etc, self.spare.etc, ignore=shutil.ignore_patterns("etcd.json"))
        for key, value in {"node": 4, "address": f"{self.spare.host}:7402", "machine": "spare", "folder": str(self.spare.folder)}.items():
            self.spare.edit("vpd.toml", f"^{key} = .*", f"{key} = {json.dumps(value)}")
        self.spare.edit("vpd.toml", "^", 'log_format = "json"\n')
        self.spare.start_service("vpd")
        self.spare.await_up(4)
        for node, machine in enumerate([*self.first_three, self.spare], 1):
            machine.must("drain", node)
            machine.stop_service("vpd")
            machine.start_service("vpd")
            machine.await_up(4)
        self.assert_job_unharmed()
        lines = [json.loads(line) for line in (self.spare.root / "vpd.log").read_text().splitlines()]
        self.assertIn((4, "info", "stopped"), [(line["node"], line["level"], line["message"]) for line in lines])

    def test_a_machine_with_an_etcd_member_is_replaced(self):
        old, witness = self.first_three[2], self.first_three[1]
        old.stop_service("vpd")
        old.stop_service("etcd")
        shutil.rmtree(old.root / "var/lib/vproc/etcd")
        old.start_service("etcd")
        old.start_service("vpd")
        eventually(lambda: old.etcdctl("endpoint", "health", through=old).returncode == 0, "the new member's vote")
        old.await_up(3)
        witness.stop_service("etcd")  # So that the next change needs the new member's vote.
        old.must("drain", 2)
        self.assert_job_unharmed()
