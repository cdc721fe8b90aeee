"""A Blender add-on that renders the open scene's animation on a vproc farm."""
import glob
import os
import re
import tempfile
import time
from collections import defaultdict
from pathlib import Path
from typing import Iterable, Iterator

import bpy

bl_info = {"name": "Render on vproc", "blender": (3, 0, 0), "category": "Render", "location": "Render > Render on vproc"}

MOST_FRAMES, LAST_FRAME = 100_000, 1_048_574  # The limits of `need --each`, and of Blender.
MOST_INPUTS = 1000  # That are named with -i. Each frame looks for the others too.


class Mistake(Exception):
    """Something that the artist must change first."""


def literal(text: str) -> str:
    if re.search(r"\{(\d*|(first|last)(:\d+)?)\}", text):
        raise Mistake(f"'need --each' would put the frame in the braces of {text}: rename it")
    return text


def check_frames(frames: str) -> None:
    """As `need --each` takes them, but for negative ones, which Blender would count from the scene's end."""
    count = 0
    for item in frames.split(","):
        match = re.fullmatch(r"([0-9]{1,9})(?:-([0-9]{1,9})(?:x([0-9]{1,9}))?)?", item.strip())
        first, last, step = (int(match[1]), int(match[2] or match[1]), int(match[3] or 1)) if match else (0, 0, 0)
        if step == 0 or not first <= last <= LAST_FRAME:
            raise Mistake(f"'{item.strip()[:40]}' is not a frame or a range from 0 to {LAST_FRAME}: write them like 1-240, 1-240x2 or 1,5,9-12")
        count += len(range(first, last + 1, step))
    if count > MOST_FRAMES:
        raise Mistake(f"a job may have {MOST_FRAMES} frames")


def check_shared(path: str, what: str, advice: str) -> None:
    """If the scene is in such a place too, `vp run` judges: a cluster on one machine shares them."""
    if not os.path.isabs(path) and not os.path.samefile(".", os.path.dirname(bpy.data.filepath)):  # Where the job runs.
        raise Mistake(f"{what} '{path}' depends on where Blender was started, so begin it with // or /")
    for place in ("/tmp", "/var/tmp", "/dev/shm"):
        is_in_it = Path(path).resolve().is_relative_to(place) and not Path(bpy.data.filepath).resolve().is_relative_to(place)
        if is_in_it or os.path.dirname(path) == place:  # The second is a new scene's output.
            raise Mistake(f"{what} is {path}, but the farm has a {place} of its own, so {advice}")


def check_output(path: str, what: str) -> None:
    check_shared(path, what, "choose a shared folder, such as //out/")


def is_only_for_the_artist(used: bpy.types.ID, user: bpy.types.ID) -> bool:
    """Brushes, and the reference pictures of cameras and empties, are in no render."""
    shows_references = isinstance(user, bpy.types.Camera) or (isinstance(user, bpy.types.Object) and user.type == "EMPTY")
    return isinstance(used, bpy.types.Brush) or (shows_references and isinstance(used, (bpy.types.Image, bpy.types.MovieClip)))


def data_used_by(scene: bpy.types.Scene) -> set[bpy.types.ID]:
    """With the node trees that are parts of materials, worlds and scenes."""
    uses = defaultdict(list)
    for used, users in bpy.data.user_map().items():
        for user in users:
            if not is_only_for_the_artist(used, user):
                uses[user].append(used)
    found, unvisited = set(), [scene]
    while unvisited:
        data = unvisited.pop()
        if data is not None and data not in found:
            found.add(data)
            unvisited += [*uses[data], getattr(data, "node_tree", None)]
    return found


def is_baked(modifier: bpy.types.Modifier) -> bool:
    """True if it simulates nothing."""
    if modifier.type in ("CLOTH", "SOFT_BODY"):
        return bool(modifier.point_cache.is_baked)
    if modifier.type == "PARTICLE_SYSTEM":
        system, settings = modifier.particle_system, modifier.particle_system.settings
        moves = system.use_hair_dynamics if settings.type == "HAIR" else settings.physics_type not in ("NO", "KEYED")
        return not moves or system.point_cache.is_baked
    if modifier.type == "DYNAMIC_PAINT" and modifier.canvas_settings:
        return all(surface.point_cache.is_baked for surface in modifier.canvas_settings.canvas_surfaces
                   if surface.is_active and surface.surface_format == "VERTEX")
    if modifier.type == "FLUID" and modifier.fluid_type == "DOMAIN":
        return bool(modifier.domain_settings.cache_type != "REPLAY" and modifier.domain_settings.has_cache_baked_any)
    return True


def check_saved_and_baked(used: Iterable[bpy.types.ID]) -> None:
    """Each frame has a Blender of its own, which has only what is in files, and simulates no frames before its own."""
    for data in used:
        if isinstance(data, bpy.types.Image) and data.is_dirty and data.source != "VIEWER":
            raise Mistake(f"the image '{data.name}' has unsaved changes, so save or pack it first")
        if isinstance(data, bpy.types.Object):
            for modifier in data.modifiers:
                if modifier.show_render and not is_baked(modifier):
                    raise Mistake(f"frames are rendered apart, so first bake the simulation '{modifier.name}' of '{data.name}'")
        world = data.rigidbody_world if isinstance(data, bpy.types.Scene) else None
        if world and world.enabled and world.collection and world.collection.all_objects and not world.point_cache.is_baked:
            raise Mistake(f"frames are rendered apart, so first bake the rigid bodies of '{data.name}'")


def cache_folder_of(blend_file: str) -> Path:
    """Where Blender keeps what is baked with Disk Cache."""
    return Path(blend_file).with_name(f"blendcache_{Path(blend_file).stem}")


def files_read(used: set[bpy.types.ID]) -> list[str]:
    """Those that this Blender finds. It renders without the others too."""
    def paths_of(blocks: Iterable[bpy.types.ID]) -> set[str]:
        return {os.path.normpath(bpy.path.abspath(data.filepath, library=data.library)) for data in blocks if hasattr(data, "filepath")}

    libraries = paths_of(bpy.data.libraries)
    unused = paths_of(bpy.data.user_map()) - paths_of(used) - libraries
    paths = {os.path.normpath(path) for path in bpy.utils.blend_paths(absolute=True, packed=False) if path} - unused
    paths |= {str(cache_folder_of(blend_file)) for blend_file in (bpy.data.filepath, *libraries)}
    files = sorted(file for path in paths for file in glob.glob(re.sub("<UDIM>|<UVTILE>", "*", glob.escape(path))))
    for file in files:
        check_shared(file, "a file of the scene", "pack it, or move it to a shared folder")
    return files


def file_outputs(tree: bpy.types.NodeTree) -> Iterator[str]:
    """The paths of a compositor's File Output nodes."""
    for node in tree.nodes:
        if node.type == "GROUP" and node.node_tree and not node.mute:
            yield from file_outputs(node.node_tree)
        if node.type == "OUTPUT_FILE" and not node.mute and any(socket.is_linked for socket in node.inputs):
            path = bpy.path.abspath(node.base_path)
            check_output(path, f"the path of the node '{node.name}'")
            yield path


def drivers_of(used: Iterable[bpy.types.ID]) -> dict[str, bpy.types.Driver]:
    return {f"{data.name}: {curve.data_path}[{curve.array_index}] = {curve.driver.expression}": curve.driver
            for data in used if getattr(data, "animation_data", None) for curve in data.animation_data.drivers if not curve.mute}


def runs_scripts(drivers: Iterable[bpy.types.Driver]) -> bool:
    """Whether the scene has scripts, and this Blender runs them. No setting says that, so a driver of ours is tried."""
    has_any = any(text.use_module for text in bpy.data.texts) or any(
        driver.type == "SCRIPTED" and not driver.is_simple_expression for driver in drivers)
    if not has_any or bpy.app.autoexec_fail:
        return False
    calls: list[int] = []
    bpy.app.driver_namespace["vproc_trial"] = calls
    trial = bpy.data.scenes.new("vproc_trial")
    try:
        trial.driver_add("gravity", 0).driver.expression = "vproc_trial.append(1) or 0"  # Without trust, no method may be called.
        trial.view_layers[0].update()
    finally:
        bpy.data.scenes.remove(trial)
        del bpy.app.driver_namespace["vproc_trial"]
    return bool(calls)


def check_on_farm(files: list[str], working_drivers: list[str]) -> None:
    """Each frame's Blender calls this before it renders, since it would do without any of these, and give 0."""
    for file in files:
        if not os.path.exists(file):
            raise Mistake(f"this machine lacks {file}")
    if working_drivers:
        bpy.context.view_layer.update()
        drivers = drivers_of(data_used_by(bpy.context.scene))
        for name in working_drivers:
            if name in drivers and not drivers[name].is_valid:
                raise Mistake(f"this machine cannot evaluate the driver {name}")


def picture_pattern(render: bpy.types.RenderSettings) -> str:
    """The path of a frame's picture as `need -o` takes it, such as /show/out/{04}.exr."""
    if render.is_movie_format:
        raise Mistake("frames are rendered apart, so choose a format of pictures, and not of movies")
    if render.use_multiview and render.image_settings.views_format == "INDIVIDUAL":
        raise Mistake("each frame must be one picture, so choose another Views Format")
    check_output(render.frame_path(frame=1), "the output")
    short, long = (os.path.normpath(render.frame_path(frame=frame)) for frame in (1, 987654))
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
    if cache_folder_of(str(original)).exists():  # Blender looks for it by the file's own name.
        cache_folder_of(copy).symlink_to(cache_folder_of(str(original)).name)
    return copy


def write_check(copy: str, files: list[str], working_drivers: list[str]) -> str:
    """This add-on, which the farm's Blender may lack, and a call of it."""
    check = Path(copy).with_suffix(".py")
    check.write_text(f"{Path(__file__).read_text()}\n\ncheck_on_farm({files!a}, {working_drivers!a})\n")
    return str(check)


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
        frames = self.frames.strip() or f"{scene.frame_start}-{scene.frame_end}x{scene.frame_step}"
        check_frames(frames)
        picture, scene_name = picture_pattern(scene.render), literal(scene.name)
        used = data_used_by(scene)
        check_saved_and_baked(used)
        files, drivers = files_read(used), drivers_of(used)
        inputs = [word for file in files[:MOST_INPUTS] for word in ("-i", literal(file))]
        is_composited = scene.use_nodes and scene.render.use_compositing
        outputs = file_outputs(scene.node_tree) if is_composited else []
        # What is beside the scene or its pictures is as shared as those are. Blender makes it if it is missing.
        shared = original.parent, Path(scene.render.frame_path(frame=1)).parent.parent
        folders = [folder for folder in (os.path.normpath(os.path.dirname(path)) for path in outputs)
                   if not any(Path(folder).is_relative_to(os.path.normpath(place)) for place in shared)]
        scripts = "--enable-autoexec" if runs_scripts(drivers.values()) else "--disable-autoexec"
        for folder in folders:  # So that a machine which does not share one can tell.
            os.makedirs(folder, exist_ok=True)
        copy = save_copy(scene.render, original)
        check = write_check(copy, files + folders, [name for name, driver in drivers.items() if driver.is_valid])
        command = ["need", "--each", frames, "--name", "frame", "-c", str(self.cores), "-m", self.memory, "--retry", "2",
                   *(["--hold"] if self.hold else []), "-i", copy, *inputs, "-o", picture, "--log", f"logs/{Path(copy).stem}/{{04}}.log",
                   bpy.app.binary_path, scripts, "-b", copy, "-S", scene_name, "-t", str(self.cores),
                   "--python-exit-code", "1", "-P", check, "-f", "{}"]
        try:
            job = vproc.Cluster().start(command, cwd=original.parent, name=name, retry=3)
        except vproc.TryAgain as error:  # It may have begun, and need its copy.
            raise Mistake(f"{error}; see 'vp jobs' before you try again") from None
        except (vproc.Error, OSError) as error:
            for made in (Path(copy), Path(check), cache_folder_of(copy)):
                made.unlink(missing_ok=True)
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
