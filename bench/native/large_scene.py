"""A Cycles render that holds over 2 GiB, for large_move.py:

    large_move.py 1 2 --ready 'Sample 1/' --to-end -- blender -b --factory-startup -t 2 -P large_scene.py -- SAMPLES OUT.bmp
"""
import os
import sys

import bpy

samples, output = sys.argv[-2:]
scene = bpy.context.scene
scene.render.engine = "CYCLES"
scene.cycles.samples, scene.cycles.use_denoising, scene.cycles.use_adaptive_sampling = int(samples), False, False
scene.render.resolution_x = scene.render.resolution_y = 512
scene.render.image_settings.file_format = "BMP"
scene.render.filepath = output

image = bpy.data.images.new("grid", 4096, 4096, float_buffer=True)
image.generated_type = "COLOR_GRID"
tree = bpy.data.objects["Cube"].active_material.node_tree
texture = tree.nodes.new("ShaderNodeTexImage")
texture.image = image
tree.links.new(texture.outputs["Color"], tree.nodes["Principled BSDF"].inputs["Base Color"])
rest_of_scene = os.urandom(1 << 20) * 1750  # A real scene of that size needs three times as much while it loads.
bpy.ops.render.render(write_still=True)
