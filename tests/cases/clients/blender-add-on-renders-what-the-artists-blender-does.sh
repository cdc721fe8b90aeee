# A scene has a linked library, a relative and a packed texture, baked particles and rigid bodies, and a File Output node. The farm's
# pictures are those that the artist's Blender renders. Reference pictures in /tmp are no obstacle.
# Once a texture has changed, `vp resume` renders again. In the control it stays as it is.
cat >artist.py <<'END'
import bpy, sys
sys.path.insert(0, "/mnt/lib/python")
import vproc_submit
vproc_submit.register()

def image(path, colour):
    made = bpy.data.images.new("image", 4, 4)
    made.pixels = colour * 16
    made.filepath_raw, made.file_format = path, "PNG"
    made.save()
    return made

def show(tree, kind, picture, shader):
    texture = tree.nodes.new(kind)
    texture.image = picture
    tree.links.new(texture.outputs[0], tree.nodes[shader].inputs[0])

scene, cube = bpy.context.scene, bpy.data.objects["Cube"]
scene.render.engine, scene.cycles.samples, scene.cycles.use_denoising = "CYCLES", 1, False
scene.render.resolution_x = scene.render.resolution_y = 32
scene.render.image_settings.file_format = "BMP"
scene.frame_end = 6
bpy.ops.wm.save_as_mainfile(filepath="/mnt/show/sh010.blend")
bpy.ops.mesh.primitive_monkey_add(location=(2, 0, 1))
bpy.data.libraries.write("/mnt/show/props.blend", {bpy.context.object})
bpy.data.objects.remove(bpy.context.object)
with bpy.data.libraries.load("//props.blend", link=True, relative=True) as (_, linked):
    linked.objects = ["Suzanne"]
scene.collection.objects.link(linked.objects[0])
show(scene.world.node_tree, "ShaderNodeTexEnvironment", image("//sky.png", [0, 1, 0, 1]), "Background")
packed = image("/tmp/packed.png", [1, 0, 0, 1])
packed.pack()
show(cube.active_material.node_tree, "ShaderNodeTexImage", packed, "Principled BSDF")
image("/tmp/reference.png", [1, 1, 1, 1]).use_fake_user = True
scene.camera.data.background_images.new().image = image("/tmp/plate.png", [1, 1, 1, 1])
bpy.ops.object.empty_add(type="IMAGE")
bpy.context.object.data = image("/tmp/sketch.png", [1, 1, 1, 1])
image("/mnt/blue.png", [0, 0, 1, 1])
bpy.context.view_layer.objects.active = cube
bpy.ops.rigidbody.object_add()
cube.modifiers.new("Sparks", "PARTICLE_SYSTEM").particle_system.settings.count = 10
bpy.ops.ptcache.bake_all(bake=True)
scene.use_nodes = True
passes = scene.node_tree.nodes.new("CompositorNodeOutputFile")
scene.node_tree.links.new(scene.node_tree.nodes["Render Layers"].outputs[0], passes.inputs[0])
scene.render.filepath, passes.base_path = "//out/####", "//out/passes"
bpy.ops.render.vproc_submit(frames="6", cores=1, memory="1G", hold=False)
scene.render.filepath, passes.base_path = "//own/####", "//own/passes"
scene.frame_step = 5
bpy.ops.render.render(animation=True)
END
cluster 2
mkdir show
try artist 40 blender -b --factory-startup --python-exit-code 1 -P artist.py
[ "$status" = 0 ] || fail "$seen"
! cmp -s show/own/000{1,6}.bmp || fail "set-up: nothing moves"
try job 40 vp wait sh010
expect 0 ''
for picture in 0006.bmp passes/Image0006.bmp; do
	cmp -s show/{own,out}/$picture || fail "$picture is not Blender's own"
done
trigger cp blue.png show/sky.png
try again 40 vp wait "$(vp resume sh010)"
expect 0 ''
control || ! cmp -s show/{own,out}/0006.bmp || fail "the picture has the old sky"
