# The add-on refuses each of these scenes, names the cause, and leaves no job and no copy. In the control only the scene's range is wrong.
cat >artist.py <<'END'
import bpy, sys
sys.path.insert(0, "/mnt/lib/python")
import vproc_submit
vproc_submit.register()

def refused(cause, change=lambda scene, cube: None, frames="1"):
    bpy.ops.wm.open_mainfile(filepath="/mnt/show/sh010.blend")
    change(bpy.context.scene, bpy.data.objects["Cube"])
    try:
        bpy.ops.render.vproc_submit(frames=frames, cores=1, memory="1G")
    except RuntimeError as error:
        assert cause in str(error), f"{error} lacks {cause}"
    else:
        raise AssertionError(f"submitted in spite of {cause}")

def add_file_output(scene, cube):
    scene.use_nodes = True
    node = scene.node_tree.nodes.new("CompositorNodeOutputFile")
    node.base_path = "/var/tmp/passes/"
    scene.node_tree.links.new(scene.node_tree.nodes["Render Layers"].outputs[0], node.inputs[0])

def paint(scene, cube):
    node = cube.active_material.node_tree.nodes.new("ShaderNodeTexImage")
    node.image = bpy.data.images.new("never saved", 1, 1)
    node.image.pixels = [0, 1, 0, 1]

def link_from_tmp(scene, cube):
    bpy.data.libraries.write("/tmp/props.blend", {cube})
    with bpy.data.libraries.load("/tmp/props.blend", link=True) as (_, linked):
        linked.objects = ["Cube"]
    scene.collection.objects.link(linked.objects[0])

bpy.context.scene.render.filepath = "//out/"
bpy.ops.wm.save_as_mainfile(filepath="/mnt/show/sh010.blend")
refused("9-1", frames="9-1")
if sys.argv[-1] == "trigger":
    for frames in ("1-10 15", "-1", "-2--1", "1-9x0", "2000000"):
        refused(frames, frames=frames)
    refused("~/renders", lambda scene, cube: setattr(scene.render, "filepath", "~/renders/"))
    refused("/var/tmp/passes", add_file_output)
    refused("never saved", paint)
    refused("/tmp/props.blend", link_from_tmp)
    refused("Jelly", lambda scene, cube: cube.modifiers.new("Jelly", "SOFT_BODY"))
    refused("Sparks", lambda scene, cube: cube.modifiers.new("Sparks", "PARTICLE_SYSTEM"))
    refused("Smoke", lambda scene, cube: setattr(cube.modifiers.new("Smoke", "FLUID"), "fluid_type", "DOMAIN"))
    refused("rigid bodies", lambda scene, cube: bpy.ops.rigidbody.object_add())
END
cluster 1
mkdir show
try artist 60 blender -b --factory-startup --python-exit-code 1 -P artist.py -- "$(either trigger control)"
[ "$status" = 0 ] || fail "$(grep -h AssertionError artist.{out,err} | tail -n 1)"
[ "$(vp jobs --json | jq length) $(echo show/*.blend)" = '0 show/sh010.blend' ] || fail "something was left: $(vp jobs; ls show)"
