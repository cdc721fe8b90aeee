# A scene has a File Output node. The artist throws away the shot's folders of pictures, and resumes the job. Blender makes its folders
# as it needs them, so the frames are rendered again. In the control she empties the folders instead.
cat >artist.py <<'END'
import bpy, sys
sys.path.insert(0, "/mnt/lib/python")
import vproc_submit
vproc_submit.register()
scene = bpy.context.scene
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 1, False
scene.render.resolution_x = scene.render.resolution_y = 8
scene.render.filepath, scene.use_nodes = "//out/", True
node = scene.node_tree.nodes.new("CompositorNodeOutputFile")
node.base_path = "//passes/"
scene.node_tree.links.new(scene.node_tree.nodes["Render Layers"].outputs[0], node.inputs[0])
bpy.ops.wm.save_as_mainfile(filepath="/mnt/sh010.blend")
bpy.ops.render.vproc_submit(frames="1", cores=1, memory="1G", hold=False)
END
cluster 2
blender -b --factory-startup --python-exit-code 1 -P artist.py >/dev/null
vp wait sh010
if control; then rm out/* passes/*; else rm -r out passes; fi
vp resume sh010 >/dev/null
try job 40 vp wait sh010
[[ $status = 0 && -s out/0001.png && -s passes/Image0001.png ]] || fail "$seen: $(grep -rhm1 Mistake: logs)"
