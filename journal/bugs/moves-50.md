# moves-50: real programs that each open one shared log lose lines

A user sees: lines are missing from a log on NFS, with status 0, if real programs such as bash scripts on several machines, or shells of different jobs, each open it for appending at once.

Appends from two machines overwrite each other on NFS, which is all that shared paths promise. [moves-21](moves-21.md) mends this for the `>>` of one job's `vsh` processes, and [files-10](files-10.md) for a log that a program has inherited.

**Still open.** A real program's open is trapped, but its writes are not. To send them to the log's keeper, the running program would need a proxy in place of its descriptor, and further filters. To move it to the keeper would stop every shot that logs from spreading. To fail the job would fail many whose logs are whole. None was built. Test: `real-programs-open-one-log-on-the-server`.
