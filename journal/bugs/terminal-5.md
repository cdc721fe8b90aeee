# terminal-5: Ctrl-C at an idle prompt killed the shell and all its frames

It happened after `vp attach`, since only the old client knew that a shell had the terminal. It also happened at the first prompt
of `bash --noediting`, which is told that it has the terminal and so never takes it.

**Found by** an independent review of version 0.2.0 (f0d7619).

The client now tells its node of the shell, the foreground group and the modes, and `vp attach` asks for those before it takes the
job. They may be a moment old, so an inherited foreground group directs keys but bars nobody. An interactive shell's `tcgetpgrp`
takes the terminal if no group has it.

`ctrl-c-at-an-attached-shells-prompt-spares-its-frames`, `ctrl-c-after-attach-ends-only-the-shells-foreground-command` and
`ctrl-c-at-the-first-prompt-of-bash-spares-its-frames` show it.

There are two new client requests, `terminal` and `recall-terminal`. `vp attach` at a terminal makes one more round trip, and
waits 2 s for a silent node. The job's record was not used, so that its stored format is unchanged.

The note was lost if the old client was stopped and its node died. That node now gives the coordinators a copy, within 10 ms of each change, and they hand it on in each view until the job ends.
`vp attach` takes the latest copy if the node does not answer. `attached-shell-survives-ctrl-c-though-its-old-clients-node-died` shows it. It costs a message to each coordinator whenever the terminal changes hands.
