# shell-73: to a shell's redirections, `/proc/self` was the job's agent

`read </proc/self/stat` gave another process's line. The agent opens a shell's files, and only `/proc/self/fd` was translated.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

`stat`, `statm`, `status`, `cmdline` and `comm` there now lead to those of the shell's own PID, and a path below `/proc/self/cwd` to its folder. A shell's `status` has gained the lines on rights and processors, which are its agent's.
The other files are still the agent's: some, such as `mountinfo` and `cgroup`, are the same for both, and a shell has no `maps` or `exe` of its own.
A job that has no `/proc` of its own has nothing to translate to: see [limits-6](limits-6.md).

A path below `/proc/self/cwd` is taken as a relative one. At first it was joined to the folder's old path, and so found a stranger's file after a rename.

Tests: `shell-finds-itself-in-proc-self`, `subshell-finds-itself-in-proc-self` and `proc-self-cwd-follows-a-renamed-folder`. Cost: reading one of those five files asks the cluster.
