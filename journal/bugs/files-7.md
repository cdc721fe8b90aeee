# files-7: Ctrl-C waited out the whole grace, and the script's trap was killed

Frames had logs in `/tmp`, and renderers that took a moment to end. The script's trap never got their statuses.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** The dead frame's exit waited for its parent to be fetched, and a real program in its grace is never moved.

**Fix.** No parent is fetched once the job has been interrupted, and a fetch that has begun is no longer waited for. The files are copied instead.

**Shown by** `ctrl-c-trap-collects-frames-that-have-logs-in-tmp`.

**Cost.** None.
