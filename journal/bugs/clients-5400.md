# clients-5400: a far frame cannot lock or chmod its side file

Found by an independent test of the fixes to the clients. **Open.**

In a job that can be tried again, a `need -o` that runs away from its script gets ENOLCK for a record lock on a file opened with `9>lock`, and EOPNOTSUPP from `fchmod`, if the script's node has no room for it.

**Cause.** `watch_side_streams` (`src/shell/deed.cc`) has the file counted, and `SoleHolders::fetch` (`src/streams/home/sole_holders.cc:60`) leaves a counted file at home. It used to come to the frame's node. The frame must now go to the file, and is refused.

**Fix.** A side file comes to its frame's node as other files do, since its use is noted there.

**Test.** `far-frame-can-take-a-record-lock-on-a-side-file`.
