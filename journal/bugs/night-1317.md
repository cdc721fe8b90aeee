# night-1317: a frame that was lost before its `need` began left status 0 and no rerun

The script had `prepare && need render &`, and no final `wait`.

**Found by** an independent test of the mends to retries.

**Cause.** `Kernel::has_orphaned_need` knew only needs that had been asked for.

**Fix.** vsh marks each `&` command that has a `need` among its commands or functions, and its loss counts as a need's. Counting every orphan would fail a finished shot for a progress bar.

**Not mended.** A `need` that is still to come in a real shell, or in another script, cannot be seen.

**Test.** `shot-that-loses-a-frame-before-its-need-does-not-give-0`.
