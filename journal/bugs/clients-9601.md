# clients-9601: `vp skip` of one frame also gave up another pass's frame of the same name

With `render.2` held and `render.2~2` running, `vp skip shot render.2` ended both, and the job gave 0. If the namesake was done, `vp requeue shot render.2` was refused.

**Found by** an independent test of the clients.

**Cause.** `~2` was dropped before names were compared, so the first of a name could not be named alone.

**Fix.** A word that is exactly one numbered need's listed name means only that need. A range, or a layer, still means all.

**Cost.** A script that relied on `render.2` for both passes must say `render.2-2`.

**Test.** `skip-of-a-held-frame-spares-its-namesake`, `held-frame-can-be-requeued-though-its-namesake-is-done`.
