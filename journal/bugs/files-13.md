# files-13: a detached job carried the artist's own files off her machine

`mv /tmp/plates /tmp/plates.v1 &` went home to run, and its result was then taken to the script's machine.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Originals were removed on every machine, and whatever was renamed counted as made.

**Fix.** A parent is fetched to what its child left on the job's home machine. If it cannot come it gets copies, and nothing is removed there. A renamed thing
is the family's only if it was before.

**Shown by** `detached-job-leaves-the-artists-files-on-her-machine`.

**Cost.** Such a script then depends on its home machine, as its files do.
