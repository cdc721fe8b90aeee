# files-52: a command that was given the artist's file could not go home for it

`cat /tmp/scene` in a bash frame on another machine said "No such file", and the job failed.

**Found by** [an independent attack on the fixes for ties and leftovers](../readings/files.md).

**Cause.** Two fixes met. An argument that names nothing ties a program for life (files-16), which kept it from going home for that very file (files-3).

**Fix.** While a program asks for an argument that it has missed, that tie does not count.

**Shown by** `command-of-a-frame-reads-the-older-file-that-it-is-given`.

**Cost.** Once it is at home, only what it has open or has made keeps it there.
