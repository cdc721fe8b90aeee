# night-1104: a next attempt can hang if most machines have another renderer

The submitting machine has gone, and a wrapper runs the renderer. The job neither ends nor says what it waits for. Version 0.3.0 ran the wrong renderer instead.

**Found by** a full run of the cases. It then showed in 3 runs of 12.

**Cause.** Not traced. It came with the mend of [operator-1007](operator-1007.md). The wrapper's child sleeps as `vsh -c 'exec "$@"'` on an outdated machine, inside its need's room there.
The job's stand-in for its model is outdated too, so the child probably waits for a machine that it can never go to.

**Open.** No fix has been tried. `next-attempt-is-held-to-the-renderer-behind-its-wrapper` shows it, in about one run of four.
