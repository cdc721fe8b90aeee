# frames-9006: a shot gave 0 after losing a wrapper, a `tee` or a frame's preparation

With a retry left, it had 2 pictures of 8 and only said that some processes were killed.

**Found by** independent tests of the core and of earlier reports.

**Cause.** A lost process counted only if its parent knew that it led to a need.

**Fix.** [Every lost process counts](../lost-work.md#every-process) in a job that has `--retry` or `--need`, or runs a need.

**Cost.** Such a job now fails, or is run again, for a lost progress bar, unless it has `--allow-loss`.

**Tests.** `shot-whose-far-wrapper-is-lost-with-its-frames-does-not-give-0`, `shot-whose-frame-loses-its-tee-with-a-node-does-not-give-0`, `shot-that-loses-a-frame-while-bash-prepares-it-does-not-give-0`.
