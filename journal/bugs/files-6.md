# files-6: a mount inside TMPDIR, or inside a frame's `mktemp -d`, was emptied

Root's job mounted an asset library in its temporary folder, and ended. The library's files were deleted.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The survey and the removal of a tree crossed mounts.

**Fix.** Both stop at a mount point. The survey names it, and the job fails. The removal of TMPDIR leaves it where it is.

**Shown by** `mount-in-tmpdir-is-not-emptied`, `mount-in-a-frames-temporary-folder-is-not-emptied`.

**Cost.** None.
