# A second reading of the fixes for ties, leftovers and TMPDIR

## Tests that the fixes changed

- `test_a_database_that_is_mapped_on_two_machines_is_named` was changed from status 0 to 1, which was stricter. It has since been replaced by two tests: the users
  of a WAL database come to one machine with status 0 and no message, and another locked mapping is refused and named with status 1.
- `frames-that-share-a-folder-bring-all-and-leave-nothing` had been narrowed to files, which was less strict. It is as it first was again, and the bug is mended (files-18).
- `frames-under-need-share-a-folder-that-each-makes-if-it-is-missing` came to ask for whole cores. It judges the same.
- `sim/shells/memory_files.cc` only learned the new requests.

## What was tried

Fourteen ordinary ways of writing in `/tmp` were each run twice, by six frames on four machines, with and without `need`. Eleven of them failed the job in at least one
of those runs, where before the fixes only one failed without `need` (files-50 to files-52). Redirections, reading back one's own file, `touch` and `ln -sf` held. Thousands of
short locks failed a job (files-53). Locks and WAL databases still lost updates (files-21), and a frame could still signal through its terminal (files-4).

Two doubts were only read. The notice about a killed process's slow files does not forbid success, which agrees with "SIGKILL never waits for this". Each exit that
leaves something on another machine walks the residents of its machine's nodes once or twice; that was not timed.

## A later reading: planted files, stand-ins, the TMPDIR's marker and locks

- `test_the_folder_is_removed_although_the_jobs_first_node_died` expected one name, and now expects just the folder and its marker. It still demands that nothing is left, so it is as strict.
- `machines` in the cases' library takes a number of nodes, and is the same without one. `ties_test.cc` only has one more stub.

Six attempts broke a fix: files-80 to files-84, and files-87. Staging inotify and `fuser` gave files-85 and files-86, and a sibling of files-80 gave files-88. `SO_PEERCRED` held.
Only read, with no fault found: the walk's own `ENOENT` under `chroot`, other mounts and a changed user; the order in which the marker is removed; presumed claims.
A program that passes over one "database is locked" and gets in later no longer fails its job (files-71). We left that, since SQLite may give that answer on one machine too.

`Bringing.DoesNotHoldUpSigkill` failed because the simulator's files did not know the call that sends a long write ahead, so its large file was never written. They now do, and the test is unchanged.
