# An artist has painted on an image that her scene uses, and chooses Render > Render on vproc before she has saved it.
# The farm's picture has the paint, or else the add-on refuses the scene or the job fails.
# In the control she has saved the image.
cat >artist.py <<'END'
import bpy, sys
sys.path.insert(0, "/mnt/lib/python")
import vproc_submit
vproc_submit.register()
scene, has_trigger = bpy.context.scene, sys.argv[-1] == "trigger"
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 1, False
scene.render.resolution_x = scene.render.resolution_y = 32
scene.render.image_settings.file_format = "BMP"
scene.frame_end = 1
image = bpy.data.images.new("paint", 4, 4)
image.filepath_raw, image.file_format = "/mnt/show/paint.png", "PNG"
image.save()
scene.use_nodes = True
nodes = scene.node_tree.nodes
plate = nodes.new("CompositorNodeImage")
plate.image = image
scene.node_tree.links.new(plate.outputs[0], nodes["Composite"].inputs[0])
bpy.ops.wm.save_as_mainfile(filepath="/mnt/show/sh010.blend")
bpy.ops.wm.revert_mainfile()
scene, image = bpy.context.scene, bpy.data.images["paint"]
image.pixels = [0, 1, 0, 1] * 16
if not has_trigger:
    image.save()
scene.render.filepath = "//out/####"
assert image.is_dirty == has_trigger
try:
    bpy.ops.render.vproc_submit(frames=str(scene.frame_end), cores=1, memory="1G", hold=False)
except RuntimeError as error:
    print("REFUSED", error)
image.filepath_raw = "/mnt/as-painted.png"  # A Blender with no window drops unsaved pixels when it renders.
image.save()
scene.render.filepath = "//own/####"
bpy.ops.render.render(animation=True)
print("rendered", flush=True)
END
cluster 2
mkdir show
try artist 40 blender -b --factory-startup --python-exit-code 1 -P artist.py -- "$(either trigger control)"
said artist rendered || fail "set-up: $seen"
if control || ! said artist REFUSED; then
	try job 40 vp wait sh010
	if control || [[ $status =~ ^(0|none)$ ]]; then
		expect 0 ''
		cmp -s show/{own,out}/0001.bmp || fail "the picture is not Blender's own: it lacks the paint; $seen"
	fi
fi
