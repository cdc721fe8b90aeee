# clients-9801: the add-on rendered without a simulation that was baked to disk

Found by an independent test of the clients. **Mended.**

**How it showed.** The job gave 0, and the cloth lay where it began.

**Cause.** Blender finds `blendcache_STEM` by the file's own name, and the copy has another.

**Fix.** The copy gets a link to that folder, which is also named with `-i`.

**Cost.** The folder must allow links. A new bake reaches frames that have yet to run.

**Test.** `blender-add-on-renders-a-simulation-that-is-baked-to-disk`, `blender-add-on-renders-what-the-artists-blender-does`.
