"""A farm that is set up as docs/operations.md says. Loopback addresses and folders stand for machines."""
import os
import re
import shutil
import signal
import subprocess
import tempfile
import unittest
from pathlib import Path

from harness import ROOT, VP, VPD, VSH, Cluster, eventually

SETUP = ROOT / "packaging/vpd-setup"


class Machine(Cluster):
    """Starts its services as the systemd units do."""

    def __init__(self, test, root, host):
        self.test, self.root, self.files, self.host = test, root, root, host
        self.etc, self.folder, self.services = root / "etc/vproc", root / "run/vproc", {}
        self.folder.parent.mkdir(parents=True)
        self.bin = root / "usr/bin"
        self.bin.mkdir(parents=True)
        self.install(VPD)

    def install(self, daemon):
        """As dpkg does: new files are renamed over the old ones, which a running daemon goes on using."""
        for name, source in (("vpd", daemon), ("vsh", VSH)):
            shutil.copy(source, self.bin / "new")
            (self.bin / "new").rename(self.bin / name)

    def log(self):
        return (self.root / "vpd.log").read_text()

    def start_service(self, name, *options):
        command = {"vpd": [self.bin / "vpd", "--config", self.etc / "vpd.toml", *options],
                   "etcd": [VP, "cluster", "etcd", self.etc / "etcd.json"]}[name]
        with open(self.root / f"{name}.log", "a") as log:
            service = self.services[name] = subprocess.Popen(command, stdout=log, stderr=log)
        self.test.addCleanup(service.wait)
        self.test.addCleanup(service.kill)

    def stop_service(self, name, number=signal.SIGTERM):
        self.services[name].send_signal(number)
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


class InstalledFarm(unittest.TestCase):
    """Each test gets three running machines, and a spare one with no configuration."""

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
        for machine in self.first_three:  # A farm begins with one coordinator, whose loss it could not survive.
            machine.await_up(3)
            eventually(lambda: [row["role"] for row in machine.ask("nodes")] == ["coordinator"] * 3, "three coordinators")
