# clients-9604: the Blender add-on renders an image without the paint that has not been saved

Found by an independent test of the clients. **Mended.**

**The promise.** The add-on renders a copy of the scene "as it is now", so the artist need not save first.

**How it showed.** An artist paints on an image that the scene uses, and submits. The job gives 0, and its pictures have the image as it was last saved. Nothing says so. The case uses an image in the compositor, and compares with what Blender renders once that is saved.

**Cause.** `save_copy` (`examples/blender/vproc_submit.py`) saves the `.blend` file alone. Changed pixels are not in it.

**Elsewhere.** By reading, an image that was made in Blender and never saved is rendered blank, and a packed one as it was last packed.

**Fix.** The add-on refuses a scene that uses an image with `is_dirty`, and names it.

**Test.** `blender-add-on-renders-an-image-as-it-has-been-painted`.
