# programs-1103: a regrouped zombie was adopted in its former group

**Found by** reading, while [core-962](core-962.md) was mended.

**Cause.** A parent below a subreaper changed the group of its zombie, which renewed no deposit. If the parent's node then failed, the subreaper got the zombie in its former group.

**Fix.** The parent tells each subreaper the new group before `setpgid` returns. That changes only a deposit that is still there. A whole new deposit could have come after another thread's `wait`, and brought the child back.

**Test.** The scenario `regrouped-zombie`.

**Cost.** A round trip in such a call. `Entrust` has a new field.
