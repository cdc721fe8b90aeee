# night-1317: a frame that was lost before its `need` began left status 0 and no rerun

The script had `prepare && need render &`, and no final `wait`.

**Found by** an independent test of the mends to retries.

**Cause.** `Kernel::has_orphaned_need` knew only needs that had been asked for.

**Fix.** vsh first marked each `&` command that had a `need` among its commands, which could not see one in a real shell or another script. Now [every lost process counts](frames-9006.md).

**Test.** `shot-that-loses-a-frame-before-its-need-does-not-give-0`.
