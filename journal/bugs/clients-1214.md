# clients-1214: a displaced `#!` line lost its options

After a byte-order mark or a blank line, `#!/bin/sh -e` ran without `-e`, so a failed shot gave 0. After a mark, `#!/bin/bash -e` ran nothing.

**Found by** an independent test of the clients.

**Cause.** [shell-880](shell-880.md) left such a line for `sh` as a comment. Both shells run a mark as a command, which fails.

**Fix.** The options count, and vsh passes over the mark. Bash, if it has options, is given a function of that command's name ([how](clients-1406.md)).

**Test.** `first-lines-options-count-after-a-byte-order-mark`.
