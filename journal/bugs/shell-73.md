# shell-73: to a shell's redirections, `/proc/self` is the job's agent

The agent opens a shell's files, and only `/proc/self/fd` is translated.

**Still open.** No fix has been tried. The case is `shell-finds-itself-in-proc-self`.

A user sees: in `vsh`, `read </proc/self/stat` gives another process's line, while `/proc/$VPID/stat` gives the shell's.
