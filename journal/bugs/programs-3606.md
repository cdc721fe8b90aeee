# programs-3606: inotify names a watch that the program never made

Found by an independent test of the mends to real programs.

After an append to a far log, a copy of an inotify descriptor, or the child of a watcher that has ended, reads events for an unknown watch.

**Cause.** Only reads of the first descriptor are trapped (`warn_watcher` in `native/calls/making.cc`), and `RaisedEvents::forget` removes the decoy while a child still has the queue.

**Test.** `copy-of-an-inotify-descriptor-gives-only-the-programs-watches`, `watchers-child-gets-only-the-programs-watches`.

**Fix.** The mend of [files-1011](files-1011.md) was taken out.
