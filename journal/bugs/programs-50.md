# programs-50: a confined program could read the environment and mappings of its job's other programs

The fix of programs-15 had the agent copy `environ`, `maps`, `limits`, `io` and `auxv` for any caller with the job's user. So root without its capabilities, or a program under Landlock, read what Linux refuses it.

**Found by** [an independent attack on the fixes for real programs and for room](../readings/programs.md).

The agent now copies them only for a caller whose user and group IDs, capabilities, user namespace and security label are its own, and that has given up no right by a call such as Landlock's. Any other caller gets a link, and the kernel decides.

The case is `proc-shows-no-environment-that-linux-would-hide`. Each look at one of those files reads the caller's status. A confined caller may again find such a file empty while its process moves.
