# files-72: what shells had heard from home was charged to nobody

A shell that is away remembers which local folders on its `PATH` have a command at home. That could be 130 KiB for each process, counted toward no user's share. It stayed until another shell asked, and each
new asker went through the whole table.

**Found by** reading the code. Who read it was not recorded.

**Fix.** The answers are charged to the process's user, counted in `Locality::size`, and dropped after a second in which the shell has not used them. Found by reading; no test measures the charge.
