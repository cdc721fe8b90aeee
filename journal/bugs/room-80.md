# room-80: `need` changed what a real program gave to its command

Run by a real program, `need` dropped `IFS`, `OPTIND` and `PPID` from the environment, and no longer ignored SIGCHLD. It is a shell underneath, and began as a shell does.

**Found by** [an independent attack on the fixes to stopped clients, attaching and room](../readings/jobs.md).

It now hands all four on, as `nice` does, and so does each attempt of `--retry`. SIGCHLD is still reset if the command is a builtin, which needs its children's statuses.

The case is `need-hands-on-what-a-real-program-gave-it`. It has no cost.
