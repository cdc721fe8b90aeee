# night-1309: a frame that is fed through a named FIFO can get a receipt for half its output

A frame that is fed through a named FIFO can get a receipt for half its output.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. deed.cc `watch_outside_pipes` sees only inherited descriptors.

**Open.** No fix has been tried. It is shown by `frame-fed-by-a-named-fifo-is-not-skipped-when-cut-short`.
