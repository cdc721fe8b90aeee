# clients-9802: the add-on rendered without scripted drivers

Found by an independent test of the clients. **Mended.**

**How it showed.** The job gave 0, and the pictures lacked the driver's motion.

**Cause.** The farm's Blender went by its own preferences.

**Fix.** The command has `--enable-autoexec` if the scene has scripts and the artist's Blender runs them, and otherwise `--disable-autoexec`. A frame fails if a driver that works for the artist does not for it.

**Cost.** None.

**Test.** `blender-add-on-renders-a-scene-with-a-scripted-driver`, `blender-add-on-runs-no-script-that-the-artist-has-not-allowed`, `blender-add-on-fails-a-frame-whose-machine-lacks-a-part-of-the-scene`.
