# clients-9603: the Blender add-on renders without a texture that only the workstation has

Found by an independent test of the clients. **Mended.**

**The promise.** The add-on renders the scene as it is now, and `vp run` refuses a job that names a file in the artist's own `/tmp`.

**How it showed.** A scene on the file server uses `/tmp/download/sky.png`. The job gives 0 with no notice, the frames are `done`, and the pictures lack the texture. The add-on's README asks only that the scene, its output and Blender be shared.

**Cause.** The path is inside the `.blend` file, where `vp run` cannot see it, and Blender gives 0 for a missing file. `Submit.submit` (`examples/blender/vproc_submit.py`) names only the copy with `-i`.

**Elsewhere.** By reading: any folder of the workstation's own, such as `~/Downloads`, and linked libraries, fonts, volumes and Alembic caches. A fluid that was added before the scene was first saved has its cache in `/tmp`. Since none is named with `-i`, `vp resume` renders nothing after such a file has been mended.

**Fix.** A file in `/tmp`, `/var/tmp` or `/dev/shm` is refused. All others are named with `-i`, and each frame fails before it renders if its machine lacks one. That costs a `stat` for each file and frame.

**Test.** `blender-add-on-renders-a-texture-that-only-the-workstation-has`.
