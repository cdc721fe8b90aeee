# programs-3608: inotify reports writes that nobody made

Found by an independent test of the mends to real programs.

A watcher of a shared folder gets a second `IN_MODIFY` for some of its own machine's plain writes: 309 for 300.

**Cause.** By reading, `raise_appends` (`native/process/shared_watches.cc:136`) clears the mark of a write that came after its file was stamped. The next look takes that growth for a far append.

**Test.** `watcher-hears-of-each-local-write-once`.

**Fix.** The mend of [files-1011](files-1011.md) was taken out.
