# core-1202: a child of `posix_spawn` can escape a signal to its group

A child of `posix_spawn` can escape a signal to its group.

**Found by** an independent test of the core.

**Cause,** from reading. glibc blocks all signals round the clone, so `is_due` is false at `native/calls/family.cc:35,224`, and the fork passes a signal that came while it was trapped. Linux has a gap too, but only before `clone` is entered.

**Open.** No fix has been tried. It is shown by `no-spawned-child-escapes-a-group-signal`.
