# An artist's scene uses a texture in her own /tmp, and she chooses Render > Render on vproc. The farm's picture is the one that her
# Blender renders, or else the add-on refuses the scene or the job fails. In the control the texture is beside the scene.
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
image = bpy.data.images.new("sky", 4, 4)
image.pixels = [0, 1, 0, 1] * 16
image.filepath_raw, image.file_format = "/tmp/download/sky.png" if has_trigger else "/mnt/show/sky.png", "PNG"
image.save()
nodes = scene.world.node_tree.nodes
texture = nodes.new("ShaderNodeTexEnvironment")
texture.image = image
scene.world.node_tree.links.new(texture.outputs[0], nodes["Background"].inputs[0])
bpy.ops.wm.save_as_mainfile(filepath="/mnt/show/sh010.blend")
scene.render.filepath = "//own/####"
bpy.ops.render.render(animation=True)
scene.frame_set(1)
scene.render.filepath = "//out/####"
print("rendered", flush=True)
try:
    bpy.ops.render.vproc_submit(frames=str(scene.frame_end), cores=1, memory="1G", hold=False)
except RuntimeError as error:
    print("REFUSED", error)
END
machines 2
workstation
mkdir show
try artist 40 on 9 blender -b --factory-startup --python-exit-code 1 -P artist.py -- "$(either trigger control)"
said artist rendered || fail "set-up: $seen"
if control || ! said artist REFUSED; then
	try job 40 on 9 vp wait sh010
	if control || [[ $status =~ ^(0|none)$ ]]; then
		expect 0 ''
		cmp -s show/{own,out}/0001.bmp || fail "the picture is not Blender's own: it lacks the texture; $seen"
	fi
fi
