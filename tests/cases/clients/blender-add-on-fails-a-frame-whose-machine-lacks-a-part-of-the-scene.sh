# Two scenes render well in the artist's Blender. One has a texture that the farm's machines cannot see, and the other a driver that
# calls a function which she has defined by hand. Their jobs fail, and the logs say why. In the control the farm has all.
cat >artist.py <<'END'
import bpy, sys
sys.path.insert(0, "/mnt/lib/python")
import vproc_submit
vproc_submit.register()
scene = bpy.context.scene
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 1, False
scene.render.resolution_x = scene.render.resolution_y = 8
scene.render.filepath = "//driver/"
bpy.ops.wm.save_as_mainfile(filepath="/mnt/sh010.blend")
bpy.app.driver_namespace["wobble"] = abs
cube = bpy.data.objects["Cube"]
cube.driver_add("location", 2).driver.expression = f"{sys.argv[-1]}(frame)"
scene.frame_set(1)
bpy.ops.render.vproc_submit(job_name="driver", frames="1", cores=1, memory="1G", hold=False)
cube.driver_remove("location", 2)
image = scene.world.node_tree.nodes.new("ShaderNodeTexEnvironment").image = bpy.data.images.new("sky", 4, 4)
image.filepath_raw, image.file_format = "/mnt/downloads/sky.png", "PNG"
image.save()
scene.render.filepath = "//texture/"
bpy.ops.render.vproc_submit(job_name="texture", frames="1", cores=1, memory="1G", hold=False)
END
machines 2
workstation
mkdir downloads
for n in 1 2; do trigger on "$n" mount -t tmpfs tmpfs downloads; done
try artist 40 on 9 blender -b --factory-startup -y --python-exit-code 1 -P artist.py -- "$(either wobble abs)"
[ "$status" = 0 ] || fail "set-up: $seen"
for shot in driver:wobble texture:sky.png; do
	try job 40 on 9 vp wait "${shot%:*}"
	[ "$status" = "$(either 1 0)" ] || fail "${shot%:*}: $seen"
	control || on 9 vp logs "${shot%:*}" frame.1 | grep "this machine .*${shot#*:}" >/dev/null || fail "the log does not name ${shot#*:}"
done
