"""Runtimes with an event loop give the same output as on plain Linux, though signals and timers race with their moves."""
import random
import shutil
import subprocess
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from software import IS_LONG, SEED, RigTest

LOOPS = Path(__file__).with_name("loops")
MOVES = 100 if IS_LONG else 8


class EventLoops(RigTest):
    machines, rig_options = 3, {"own_clocks": True}

    def assertSameAfterMoves(self, signal, *command):
        self.rig.must("balance", "off")
        lines = [f"{n}\n" for n in range(MOVES)]
        on_linux = subprocess.check_output([*command, "0"], input="".join(lines), text=True, cwd=self.rig.files)
        client = self.start("run", "--place", "here", *command, 2 * MOVES, node=1)
        pid, node, rng = int(client.line()), 1, random.Random(SEED)

        def disturb(line):
            self.rig.must("kill", "-s", signal, pid)
            client.send(line)
            self.rig.must("kill", "-s", signal, pid)
        with ThreadPoolExecutor(1) as other_hand:
            for line in lines:
                node = rng.choice([other for other in range(1, self.machines + 1) if other != node])
                disturbed = other_hand.submit(disturb, line)
                self.rig.must("migrate", pid, node)
                disturbed.result()
        client.process.stdin.close()
        self.assertEqual(client.finish(), (0, on_linux.partition("\n")[2]), f"seed {SEED}")

    def test_node(self):
        self.assertSameAfterMoves("USR2", "node", shutil.copy(LOOPS / "loop.js", self.rig.files))

    def test_asyncio(self):
        self.assertSameAfterMoves("USR2", "/usr/bin/python3", shutil.copy(LOOPS / "loop.py", self.rig.files))

    def test_jvm(self):
        subprocess.run(["javac", "-XDignore.symbol.file", "-d", self.rig.files, LOOPS / "Loop.java"], check=True, capture_output=True)
        self.assertSameAfterMoves("TERM", "java", "-cp", ".", "Loop")
