# A scene has a script that runs when it is opened, and the artist's Blender has not been allowed to run scripts. Nor does the farm's
# run it. In the control she has allowed that, and it does.
cat >artist.py <<'END'
import bpy, sys
sys.path.insert(0, "/mnt/lib/python")
import vproc_submit
vproc_submit.register()
scene = bpy.context.scene
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 1, False
scene.render.resolution_x = scene.render.resolution_y = 8
scene.render.filepath = "//out/"
script = bpy.data.texts.new("rig.py")
script.from_string("open('/mnt/ran', 'w')")
script.use_module = True
bpy.ops.wm.save_as_mainfile(filepath="/mnt/sh010.blend")
bpy.ops.render.vproc_submit(frames="1", cores=1, memory="1G", hold=False)
END
cluster 2
try artist 40 blender -b --factory-startup "$(either -Y -y)" --python-exit-code 1 -P artist.py
[ "$status" = 0 ] || fail "set-up: $seen"
try job 40 vp wait sh010
expect 0 ''
if control; then [ -e ran ] || fail "the script has not run"; else [ ! -e ran ] || fail "the farm has run the script"; fi
