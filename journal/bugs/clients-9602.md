# clients-9602: the Blender add-on renders a simulation that is not baked as if it stood still

Found by an independent test of the clients. **Mended.**

**The promise.** The add-on renders the open scene's animation, and gives its pictures.

**How it showed.** A scene has a cloth that is not baked. Blender's own Render Animation simulates it as it goes. On the farm the job gives 0, the frames are `done`, and the cloth has not fallen. Nothing says so.

**Cause.** Each frame is a `blender -f N` of its own, which does not simulate the frames before N. `Submit.submit` (`examples/blender/vproc_submit.py`) looks at no point cache.

**Elsewhere.** By reading: particles, hair, soft and rigid bodies, dynamic paint, and a fluid whose cache is replayed. A cache that was played only in part is right up to that frame, so test frames can pass. The one-line shot of `your-shot.md` has it too.

**Fix.** The add-on refuses a scene that uses a point cache or fluid which is not baked, and names it. See [the decision](../add-on-renders-the-same-or-refuses.md). Simulation nodes, which Blender 3.4 lacks, are not checked.

**Test.** `blender-add-on-renders-a-simulation-that-is-not-baked`.
