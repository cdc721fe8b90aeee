"""A Blender add-on that renders the open scene's animation on a vproc farm."""
import os
import re
import tempfile
import time
from pathlib import Path

import bpy

bl_info = {"name": "Render on vproc", "blender": (3, 0, 0), "category": "Render", "location": "Render > Render on vproc"}


class Mistake(Exception):
    """Something that the artist must change first."""


def literal(text: str) -> str:
    if re.search(r"\{(\d*|(first|last)(:\d+)?)\}", text):
        raise Mistake(f"'need --each' would put the frame in the braces of {text}: rename it")
    return text


def picture_pattern(render: bpy.types.RenderSettings) -> str:
    """The path of a frame's picture as `need -o` takes it, such as /show/out/{04}.exr."""
    if render.is_movie_format:
        raise Mistake("frames are rendered apart, so choose a format of pictures, and not of movies")
    if render.use_multiview and render.image_settings.views_format == "INDIVIDUAL":
        raise Mistake("each frame must be one picture, so choose another Views Format")
    short, long = (os.path.abspath(render.frame_path(frame=frame)) for frame in (1, 987654))
    if os.path.dirname(short) == "/tmp":  # As in a new scene.
        raise Mistake("the farm has a /tmp of its own, so set the output to a shared folder, such as //out/")
    before, after = os.path.commonprefix([short, long]), os.path.commonprefix([short[::-1], long[::-1]])[::-1]
    return f"{literal(before)}{{0{len(short) - len(before) - len(after)}}}{literal(after)}"


def save_copy(render: bpy.types.RenderSettings, original: Path) -> str:
    """Beside the original, so that relative paths hold. The artist can then go on working."""
    handle, copy = tempfile.mkstemp(".blend", f"{original.stem}.{time.strftime('%Y%m%d-%H%M')}.", original.parent)
    os.close(handle)
    os.unlink(copy)  # Or Blender would keep the empty file as a backup.
    # Blender would take a half-written picture for a finished one. The farm knows which are.
    before = render.use_overwrite, render.use_placeholder
    render.use_overwrite, render.use_placeholder = True, False
    try:
        bpy.ops.wm.save_as_mainfile(filepath=copy, copy=True)
    finally:
        render.use_overwrite, render.use_placeholder = before
    return copy


class Submit(bpy.types.Operator):  # type: ignore[misc]
    """Render a copy of this scene on the farm, as it is now"""
    bl_idname = "render.vproc_submit"
    bl_label = "Render on vproc"

    __annotations__ = {
        "job_name": bpy.props.StringProperty(name="Job", description="By default, the file's name"),
        "frames": bpy.props.StringProperty(name="Frames", description="Such as 1,120,240,1-240. By default, the scene's range"),
        "cores": bpy.props.IntProperty(name="Cores", default=8, min=1, description="For each frame"),
        "memory": bpy.props.StringProperty(name="Memory", default="16G", description="For each frame"),
        "hold": bpy.props.BoolProperty(name="Hold failed frames", default=True, description="Until 'vp requeue' or 'vp skip'"),
    }

    def invoke(self, context: bpy.types.Context, event: bpy.types.Event) -> set[str]:
        return set(context.window_manager.invoke_props_dialog(self))

    def execute(self, context: bpy.types.Context) -> set[str]:
        try:
            self.report({"INFO"}, self.submit(context.scene))
        except (Mistake, OSError) as mistake:
            self.report({"ERROR"}, str(mistake))
            return {"CANCELLED"}
        return {"FINISHED"}

    def submit(self, scene: bpy.types.Scene) -> str:
        try:
            import vproc
        except ImportError:
            raise Mistake("this Blender lacks the module vproc: copy it to its folder scripts/addons/modules") from None
        if not bpy.data.filepath:
            raise Mistake("save the scene in a shared folder first")
        original = Path(literal(bpy.data.filepath))
        name = self.job_name or original.stem
        frames = self.frames.replace(" ", "") or f"{scene.frame_start}-{scene.frame_end}x{scene.frame_step}"
        picture, scene_name = picture_pattern(scene.render), literal(scene.name)
        copy = save_copy(scene.render, original)
        command = ["need", "--each", frames, "--name", "frame", "-c", str(self.cores), "-m", self.memory, "--retry", "2",
                   *(["--hold"] if self.hold else []), "-i", copy, "-o", picture, "--log", f"logs/{Path(copy).stem}/{{04}}.log",
                   bpy.app.binary_path, "-b", copy, "-S", scene_name, "-t", str(self.cores), "-f", "{}"]
        try:
            job = vproc.Cluster().start(command, cwd=original.parent, name=name, retry=3)
        except vproc.TryAgain as error:  # It may have begun, and need its copy.
            raise Mistake(f"{error}; see 'vp jobs' before you try again") from None
        except (vproc.Error, OSError) as error:
            os.unlink(copy)
            raise Mistake(error) from None
        return f"Job {job} has been submitted: see 'vp status {job}' or 'vp web'"


def add_to_menu(menu: bpy.types.Menu, context: bpy.types.Context) -> None:
    menu.layout.operator(Submit.bl_idname)


def register() -> None:
    bpy.utils.register_class(Submit)
    bpy.types.TOPBAR_MT_render.append(add_to_menu)


def unregister() -> None:
    bpy.types.TOPBAR_MT_render.remove(add_to_menu)
    bpy.utils.unregister_class(Submit)
