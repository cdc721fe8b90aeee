# files-16: a drain separated a program from a path that it was given

`encode /tmp/picture.%04d` was drained away, and read 2 pictures of 30 with status 0. An argument that named nothing was forgotten at the first look.

**Found by** an independent review of version 0.2.0 (f0d7619).

The agent now notes the first local path among a real program's arguments that names nothing when it starts, and reports it among the program's surroundings until it executes another program. Its forks inherit that.

Test: `drain-leaves-a-program-with-its-numbered-pictures`. The cost is that a program whose output is in a local place stays on its machine even after that has been removed. An argument that did name something ties only while it does, as before. A `vsh` script's arguments are judged as before.
