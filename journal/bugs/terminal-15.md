# terminal-15: a program in a PID namespace of its own could not fork, and nothing said why

Every fork is given `CLONE_PARENT`, so that no real process has a tracee for its parent, and Linux refuses that to a namespace's first process. `vp run` now names the cause. Test: `sandboxed-program-can-fork`.

**Still open.** The fork still fails. Without the flag, the namespace's first process would be the real parent of all the others, and the agent would have to reap their zombies through it and hide their real SIGCHLDs. That was not built.
