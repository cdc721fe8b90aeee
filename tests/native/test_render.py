"""Renderers draw the same pixels however they are moved or parked, and examples/render outlives a node."""
import itertools
import re
import shutil
import subprocess

from program_test import ROOT, ProgramTest, eventually, programs_in

EXAMPLE = ROOT / "examples/render"


def pixels(ppm):
    """Without the header, which has the date."""
    return re.split(rb"\n\d+ \d+\n255\n", ppm, maxsplit=1)[1]


class Render(ProgramTest):
    nodes, up_options = 5, ("--cores", "2", "--memory", "2G")

    def setUp(self):
        self.cluster.await_all_up()
        shutil.copytree(EXAMPLE, self.cluster.files, dirs_exist_ok=True)
        shutil.copy(ROOT / "tests/native/scene.pov", self.cluster.files)

    def on_linux(self, *command):
        return subprocess.run(command, cwd=self.cluster.files, capture_output=True, check=True).stdout

    def frames_in(self, folder):
        return {path.name: path.read_bytes() for path in (self.cluster.files / folder).glob("*.bmp")}

    def test_threaded_povray_after_100_moves(self):
        # It cannot end before the moves do, as its picture does not fit in the pipe and is not read until then.
        povray = "povray +Iscene.pov +O- +FP +W640 +H480 +WT3 -D 2>/dev/null </dev/null"
        client = self.launch("-c", "exec 3>&1 4<&0\n"
                             f"{{ echo $VPID >&3; exec {povray}; }} | {{ read -r _ <&4; cat >moved.ppm; }}")
        self.move(client.pid, 100)
        self.assertEndsWell(client, r"\A\Z")
        self.assertEqual(pixels((self.cluster.files / "moved.ppm").read_bytes()), pixels(self.on_linux("sh", "-c", povray)))

    def test_blender_is_parked_and_goes_on_elsewhere(self):
        cluster, scene = self.cluster, self.cluster.files / "parked.blend"
        self.on_linux("blender", "-b", "--factory-startup", "-P", cluster.files / "scene.py", "--", scene, "1", "320")
        render = ["blender", "-b", str(scene), "-t", "2", "-o"]
        client = self.start("run", "-c", f"need -c 2 --evict park {' '.join(render)} //parked/# -f 1")
        client.expect("Sample 1/")
        frame, = [row for row in cluster.ask("ps") if row["command"].startswith("blender")]
        cluster.must("kill", "-s", "STOP", frame["pid"])  # Or it might finish first.
        filler = cluster.must("run", "--detach", "-c", "for n in 1 2 3 4; do need -c 2 sleep 600 & done; wait").strip()
        eventually(lambda: sum(row["cores_held"] for row in cluster.ask("nodes")) == 10, "a full farm")
        self.addCleanup(cluster.must, "undrain", frame["node"])
        cluster.must("drain", "--deadline", 20, frame["node"])
        cluster.must("kill", "-s", "CONT", frame["pid"])
        self.assertEqual(cluster.process(frame["pid"])["state"], "queued")
        eventually(lambda: not programs_in(cluster.files, "blender"), "the real process to go")
        cluster.must("kill", "--job", filler)
        status, rest = client.finish()
        self.assertEqual(status, 0, rest)
        self.assertNotIn("Read blend", rest, "it began again")
        self.on_linux(*render, "//unparked/#", "-f", "1")
        self.assertEqual(len(self.frames_in("unparked")), 1)
        self.assertTrue(self.frames_in("parked") == self.frames_in("unparked"), "the pixels differ")

    def test_the_example_survives_moves_and_a_dead_node(self):
        client = self.start("run", "render.sh", "cluster", 4, 320, node=1)

        def renderers():
            return [row for row in self.cluster.ask("ps", node=1)
                    if re.match("blender .* -f ", row["command"]) and row["state"] != "zombie"]

        # One frame is stopped on the doomed node, so that it is sure to be lost.
        doomed = eventually(lambda: [row for row in renderers() if row["node"] != 1], "a frame to start")[0]
        self.cluster.must("kill", "-s", "STOP", doomed["pid"])
        eventually(lambda: self.cluster.process(doomed["pid"], node=1)["state"] == "stopped", "the frame to stop")
        self.addCleanup(self.cluster.admin, "restart", doomed["node"])
        self.cluster.admin("kill", doomed["node"])
        moved, due = 0, {}  # A frame is moved to the end, but it gets some work done between moves.
        for node in itertools.cycle(range(1, 6)):
            if client.process.poll() is not None:
                break
            for row in renderers():
                is_due = row["node"] != node and (row["cpu_seconds"] or 0) >= due.get(row["pid"], 0)
                if is_due and self.cluster.vp("migrate", row["pid"], node).returncode == 0:
                    moved += 1
                    due[row["pid"]] = (row["cpu_seconds"] or 0) + 1.5

        status, progress = client.finish()
        self.assertEqual((status, re.findall(r"(?m)^\[(\d)/4\] frame \d is done$", progress)), (0, list("1234")))
        self.assertGreater(moved, 0)
        self.on_linux("blender", "-b", self.cluster.files / "cluster/shot.blend", "-t", "2", "-o", f"{self.cluster.files}/alone/frame-####", "-a")
        self.assertEqual(len(self.frames_in("alone")), 4)
        self.assertTrue(self.frames_in("cluster") == self.frames_in("alone"), "the pixels differ")
