# files-2100: a script that removed its own new file stayed tied

Found by `test_a_managed_shell_is_tied_for_as_long_as_the_thing_lasts`, which failed now and then. After `: >/dev/shm/a; rm /dev/shm/a`, a move was refused with "it or a child made /dev/shm".

**Cause.** The mend of [known-11](known-11.md) tied a process for good if it removed a file that was older than its job. The kernel stamps a file with the time of its last tick, so one made in a job's first milliseconds seemed older.
The first guess, that the test read a listing a second old, was wrong.

**Fix.** That mend was taken out. With three rigs on two cores, the test failed in 46 of 375 runs before, and in none of 150 afterwards.

**Test.** `script-that-removes-its-new-local-file-at-once-may-move`.
