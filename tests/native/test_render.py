"""Renderers draw the same pixels however they are moved or parked, and examples/render outlives a node."""
import itertools
import os
import re
import shutil
import subprocess
from pathlib import Path

from program_test import ROOT, VP, ProgramTest, eventually, programs_in

EXAMPLE = ROOT / "examples/render"

ARTIST = """
import addon_utils, bpy, os

def submit():
    try:
        bpy.ops.render.vproc_submit(cores=1, memory="1G")
    except RuntimeError as error:
        print("REFUSED", error)

addon_utils.enable("vproc_submit")
scene = bpy.context.scene
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 1, False
scene.render.resolution_x = scene.render.resolution_y = 8
submit()
bpy.ops.wm.save_as_mainfile(filepath=os.path.abspath("my show/sh010.blend"))
submit()
scene.render.filepath, scene.render.image_settings.file_format = "//out/it's_###_v2", "FFMPEG"
submit()
scene.render.image_settings.file_format = "PNG"
scene.frame_start, scene.frame_end, scene.frame_step = 9, 11, 2
submit()
"""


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

    def test_the_add_on_submits_the_open_scene_with_its_unsaved_changes(self):
        files = self.cluster.files
        shutil.copytree(ROOT / "examples/blender", files / "scripts/addons")
        shutil.copytree(ROOT / "python/vproc", files / "scripts/addons/modules/vproc")
        (files / "my show").mkdir()
        settings = self.cluster.environment(BLENDER_USER_SCRIPTS=str(files / "scripts"), PATH=f"{Path(VP).parent}:{os.environ['PATH']}")
        said = subprocess.run(["blender", "-b", "--factory-startup", "--python-exit-code", "1", "--python-expr", ARTIST],
                              cwd=files, env=settings, capture_output=True, text=True, check=True).stdout
        self.assertRegex(" ".join(re.findall("REFUSED.*", said)), "save the scene.*a /tmp of its own.*not of movies$")
        eventually(lambda: self.cluster.ask("status", "sh010")[0]["state"] == "finished", "the shot")
        self.cluster.must("wait", "sh010")
        self.assertEqual(sorted(path.name for path in (files / "my show/out").iterdir()), ["it's_009_v2.png", "it's_011_v2.png"])
        self.assertIn("it's_011_v2.png", self.cluster.must("logs", "sh010", "frame.11"))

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
        self.assertEqual((status, re.findall(r"(?m)^(\d) frames are in cluster$", progress)), (0, ["4"]))
        for frame in range(1, 5):
            self.assertIn(f"frame-000{frame}.bmp", (self.cluster.files / f"cluster/logs/000{frame}.log").read_text())
        self.assertGreater(moved, 0)
        self.on_linux("blender", "-b", self.cluster.files / "cluster/shot.blend", "-t", "2", "-o", f"{self.cluster.files}/alone/frame-####", "-a")
        self.assertEqual(len(self.frames_in("alone")), 4)
        self.assertTrue(self.frames_in("cluster") == self.frames_in("alone"), "the pixels differ")
