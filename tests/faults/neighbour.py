"""Hostile users. What they do is recorded as no fault, so the checks excuse no harm that it does to the other jobs."""
import contextlib
import ctypes
import os
import random
import shutil
import signal
import subprocess
import threading
from pathlib import Path

from attacks import ATTACKS
from census import descendants
from client import VP
from nemesis import daemons

FIRST_USER = 61201
STALL_SECONDS = 7  # Longer than a lease.
PATIENCE = 120
CLONE_NEWNS = 0x20000

USE_FILES = """for n in 1 2 3 4; do while :; do [ -e mount/frame.$((i += 1)) ]; sleep 0.1; done & done
while :; do echo line >>mount/log; sleep 0.1; done &
while :; do cp vsh mount/copy; sleep 0.1; done & wait"""
# These two also need something done to the job from outside.
KINDS = {**ATTACKS, "stalled mount": USE_FILES, "killed agent": USE_FILES}


class Neighbours:
    """Make it before the cluster, and before any thread: it gives this process a mount namespace of its own."""

    def __init__(self, history, count, seed, scratch):
        self.history, self.seed, self.folder = history, seed, scratch / "neighbours"
        self.count = count if os.geteuid() == 0 else 0
        self.stopping, self.threads, self.server = threading.Event(), [], None
        if not self.count:
            return
        scratch.chmod(0o755)
        (self.folder / "mount").mkdir(parents=True)
        for folder in (self.folder, self.folder / "mount"):
            folder.chmod(0o777)
        for name in ("vp", "vsh"):  # The build folder may be closed to other users.
            shutil.copy(Path(VP).with_name(name), self.folder)
        if os.access("/dev/fuse", os.W_OK) and ctypes.CDLL(None).unshare(CLONE_NEWNS) == 0:
            subprocess.run(["mount", "--make-rprivate", "/"], check=True)
            self.server = subprocess.Popen([Path(VP).with_name("nfs-like"), self.folder / "mount"], stdout=subprocess.PIPE)
            assert self.server.stdout.readline() == b"mounted\n", "cannot mount the folder that is to stall"
        else:
            print("no FUSE mount can be made here, so none will stall")

    def start(self, nodes):
        self.threads = [threading.Thread(target=self._attack_again_and_again, args=[FIRST_USER + n, nodes], daemon=True)
                        for n in range(self.count)]
        for thread in self.threads:
            thread.start()

    def finish(self):
        self.stopping.set()
        for thread in self.threads:
            thread.join()

    def remove_mount(self):
        if self.server:
            status = self.server.poll()
            self.server.kill()
            self.server.communicate()
            if subprocess.run(["umount", "--lazy", "--no-canonicalize", self.folder / "mount"]).returncode != 0:
                self.history.add("hang", what=f"the stalling mount had gone before the end, and its server's status was {status}")

    def _attack_again_and_again(self, user, nodes):
        rng = random.Random(self.seed + user)
        while not self.stopping.is_set():
            for kind in rng.sample(sorted(KINDS), len(KINDS)):
                if not self.stopping.is_set():
                    self._attack(kind, user, rng.choice(nodes))

    def _attack(self, kind, user, node):
        words = ["./vp", "run", "--place", "here", "-c", f"echo $$; exec >/dev/null; migrate {node}; {KINDS[kind]}"]
        environment = {**os.environ, "PATH": f"{self.folder}:/usr/bin:/bin"}
        client = subprocess.Popen(words, cwd=self.folder, env=environment, user=user, group=user, extra_groups=[], stdin=subprocess.DEVNULL,
                                  stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)
        self.stopping.wait(1.5)
        if kind == "killed agent":
            self._kill_agents(user, node)
        with self._stalled() if kind == "stalled mount" and self.server else contextlib.nullcontext():
            self.stopping.wait(STALL_SECONDS)
        client.send_signal(signal.SIGINT)
        try:
            if job := client.communicate(timeout=PATIENCE)[0]:
                self.history.add("hostile job", job=int(job))
            self.history.add("attack", kind=kind, node=node, status=client.returncode)
        except subprocess.TimeoutExpired:
            client.kill()
            self.history.add("hang", what=f"a hostile job ({kind}) did not yield to Ctrl-C")

    @staticmethod
    def _kill_agents(user, node):
        for pid, name in descendants(daemons()[node]):
            with contextlib.suppress(OSError):
                if name == "vpd-agent" and f"\nUid:\t{user}\t" in Path(f"/proc/{pid}/status").read_text():
                    os.kill(pid, signal.SIGKILL)

    @contextlib.contextmanager
    def _stalled(self):
        self.server.send_signal(signal.SIGSTOP)
        yield
        self.server.send_signal(signal.SIGCONT)
