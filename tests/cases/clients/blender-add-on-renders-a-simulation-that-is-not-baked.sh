# An artist's scene has a cloth that she has not baked, which Render > Render Animation simulates as it goes. She chooses
# Render > Render on vproc. The farm's picture is Blender's own, or else the add-on refuses the scene or the job
# fails. In the control she has baked it.
cat >artist.py <<'END'
import bpy, sys
sys.path.insert(0, "/mnt/lib/python")
import vproc_submit
vproc_submit.register()
scene, has_trigger = bpy.context.scene, sys.argv[-1] == "trigger"
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 1, False
scene.render.resolution_x = scene.render.resolution_y = 32
scene.render.image_settings.file_format = "BMP"
scene.frame_end = 8
bpy.data.objects.remove(bpy.data.objects["Cube"])
bpy.ops.mesh.primitive_grid_add(size=3, location=(0, 0, 1))
bpy.context.object.modifiers.new("Cloth", "CLOTH").point_cache.frame_end = 8
bpy.ops.wm.save_as_mainfile(filepath="/mnt/show/sh010.blend")
if not has_trigger:
    bpy.ops.ptcache.bake_all(bake=True)
scene.render.filepath = "//out/####"
try:
    bpy.ops.render.vproc_submit(frames=str(scene.frame_end), cores=1, memory="1G", hold=False)
except RuntimeError as error:
    print("REFUSED", error)
scene.render.filepath = "//own/####"
bpy.ops.render.render(animation=True)
print("rendered", flush=True)
END
cluster 2
mkdir show
try artist 40 blender -b --factory-startup --python-exit-code 1 -P artist.py -- "$(either trigger control)"
said artist rendered || fail "set-up: $seen"
! cmp -s show/own/000{1,8}.bmp || fail "set-up: the cloth does not move"
if control || ! said artist REFUSED; then
	try job 40 vp wait sh010
	if control || [[ $status =~ ^(0|none)$ ]]; then
		expect 0 ''
		cmp -s show/{own,out}/0008.bmp || fail "the picture is not Blender's own: the cloth has not fallen; $seen"
	fi
fi
