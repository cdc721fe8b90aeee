"""Runs the shots of shots/ on the rig while their processes are moved and their nodes drained, beside plain Linux.

LONG_FORM=1 makes the shots larger and adds more of them. SEED repeats the choice of moves, though not their timing.
"""
import json
import os
import random
import shutil
import subprocess
import sys
import threading
import unittest
from pathlib import Path

sys.path.append(str(Path(__file__).resolve().parents[1] / "e2e"))
from harness import PATIENCE  # noqa: E402
from rig import RigTest  # noqa: E402

SHOTS = Path(__file__).with_name("shots")
IS_LONG = "LONG_FORM" in os.environ
SIZE = 4 if IS_LONG else 1
SEED = int(os.environ.get("SEED", random.randrange(1 << 30)))
long_form = unittest.skipUnless(IS_LONG, "make software runs this")


class Unrest:
    """Moves every process of the farm again and again. It also drains nodes, and cuts the power of one that is empty."""

    def __init__(self, rig):
        self.rig, self.moves, self.errors = rig, 0, []
        self.ending = threading.Event()
        self.threads = [threading.Thread(target=self._repeat, args=[step]) for step in (self._move, self._drain)]

    def __enter__(self):
        for thread in self.threads:
            thread.start()
        return self

    def __exit__(self, *_):
        self.ending.set()
        for thread in self.threads:
            thread.join()
        assert not self.errors, self.errors

    def _repeat(self, step):
        rng = random.Random(SEED)
        try:
            while not self.ending.wait(rng.uniform(0.05, 0.3)):
                step(rng)
        except Exception as error:
            self.errors.append(error)

    def _move(self, rng):
        pids = [row["pid"] for row in json.loads(self.rig.vp("ps", "--json").stdout or "[]")]
        orders = "".join(f"{pid} {rng.randint(1, self.rig.size)}\n" for pid in pids if rng.random() < 0.5)
        self.moves += self.rig.vp("migrate", "-", input=orders).stdout.count(" ok\n")

    def _drain(self, rng):
        node = rng.randint(2, self.rig.size)
        if self.rig.vp("drain", "--timeout", 5, node).returncode == 0 and node > 3:  # The first three machines have etcd.
            self.rig.admin("stop", node)
            self.rig.power_off(node)
            self.rig.power_on(node)
        self.rig.must("undrain", node)
        self.ending.wait(1)


class SoftwareTest(RigTest):
    machines, maxDiff = 5, 4000

    def prepare(self, shot, name):
        folder = self.rig.files / f"{self._testMethodName}-{name}"
        folder.mkdir()
        shutil.copy(SHOTS / shot, folder / "shot")
        return folder

    def run_on_farm(self, shot):
        folder = self.prepare(shot, "farm")
        environment = {"PWD": str(folder), "HOME": str(folder), "SIZE": str(SIZE)}
        return folder, self.rig.vp("run", "./shot", env=environment, timeout=10 * PATIENCE)

    def assertSameAsLinux(self, shot):
        folder = self.prepare(shot, "linux")
        expected = self.rig.sh(f"cd {folder} && HOME=$PWD SIZE={SIZE} ./shot", stdin=subprocess.DEVNULL, timeout=10 * PATIENCE)
        self.assertEqual(expected.returncode, 0, expected.stderr)
        with Unrest(self.rig) as unrest:
            _, done = self.run_on_farm(shot)
        print(f"({unrest.moves} moves, seed {SEED})", end=" ", file=sys.stderr)
        self.assertEqual((done.returncode, done.stderr, done.stdout), (0, expected.stderr, expected.stdout))

    def assertSpreads(self, shot):
        folder, done = self.run_on_farm(shot)
        self.assertRan(done, 0)
        self.assertGreaterEqual(len({path.read_text() for path in folder.glob("*.host")}), 3)


class EveryShot:
    def test_blender(self):
        self.assertSameAsLinux("blender")

    def test_ffmpeg(self):
        self.assertSameAsLinux("ffmpeg")

    def test_make(self):
        self.assertSameAsLinux("make")

    def test_bash(self):
        self.assertSameAsLinux("bash")

    def test_vsh(self):
        self.assertSameAsLinux("vsh")

    def test_multiprocessing(self):
        self.assertSameAsLinux("multiprocessing")

    @long_form
    def test_parallel(self):
        self.assertSameAsLinux("parallel")

    @long_form
    def test_archives(self):
        self.assertSameAsLinux("archives")

    @long_form
    def test_runtimes(self):
        self.assertSameAsLinux("runtimes")
