# streams-7: a drain reopened a local file on another machine, and overwrote that machine's file

A file was known again by its path and inode number, and machines that are set up alike give the same numbers.

**Found by** an independent review of version 0.2.0 (f0d7619).

A path in a local place is now never opened again on another machine, by a drain or by a dead home's deputy.

Test: the case `drain-does-not-redirect-output-into-another-machines-file`. Cost: the drain names such a file, and does not finish while it is open.
