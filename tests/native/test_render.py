"""povray draws the same pixels however it is moved, and examples/render outlives a node."""
import itertools
import re
import shutil
import subprocess

from program_test import ROOT, ProgramTest, eventually

EXAMPLE = ROOT / "examples/render"


def pixels(ppm):
    """Without the header, which has the date."""
    return re.split(rb"\n\d+ \d+\n255\n", ppm, maxsplit=1)[1]


class Render(ProgramTest):
    nodes = 5

    def setUp(self):
        self.cluster.await_all_up()
        shutil.copytree(EXAMPLE, self.cluster.files, dirs_exist_ok=True)

    def on_linux(self, *command):
        return subprocess.run(command, cwd=self.cluster.files, capture_output=True, check=True).stdout

    def frames_in(self, folder):
        return {path.name: pixels(path.read_bytes()) for path in (self.cluster.files / folder).glob("*.ppm")}

    def test_threaded_povray_after_100_moves(self):
        # It cannot end before the moves do, as its picture does not fit in the pipe and is not read until then.
        povray = "povray +Iscene.pov +O- +FP +W640 +H480 +WT3 -D 2>/dev/null </dev/null"
        client = self.launch("-c", "exec 3>&1 4<&0\n"
                             f"{{ echo $VPID >&3; exec {povray}; }} | {{ read -r _ <&4; cat >moved.ppm; }}")
        self.move(client.pid, 100)
        self.assertEndsWell(client, r"\A\Z")
        self.assertEqual(pixels((self.cluster.files / "moved.ppm").read_bytes()), pixels(self.on_linux("sh", "-c", povray)))

    def test_the_example_survives_moves_and_a_dead_node(self):
        client = self.start("run", "render.sh", "cluster", 4, 500, node=1)

        def renderers():
            return [row for row in self.cluster.ask("ps", node=1)
                    if row["command"].startswith("povray") and row["state"] != "zombie"]

        # One frame is stopped and put on the doomed node, so that it is sure to be lost.
        doomed = eventually(renderers, "a frame to start")[0]["pid"]
        self.cluster.must("kill", "-s", "STOP", doomed)
        self.cluster.must("migrate", doomed, 5)
        self.cluster.admin("kill", 5)
        self.addCleanup(self.cluster.admin, "restart", 5)
        client.expect("lost with its node")
        moved = 0
        for node in itertools.cycle(range(1, 5)):
            if client.process.poll() is not None:
                break
            moves = "".join(f"{row['pid']} {node}\n" for row in renderers() if row["node"] != node)
            moved += self.cluster.vp("migrate", "-", input=moves).stdout.count(" ok")

        self.assertEqual(client.status(), 0)
        self.assertGreater(moved, 0)
        self.on_linux("sh", "render.sh", "alone", "4", "500")
        self.assertEqual(len(self.frames_in("alone")), 4)
        self.assertTrue(self.frames_in("cluster") == self.frames_in("alone"), "the pixels differ")
