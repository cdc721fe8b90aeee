# programs-10: on a program's own terminal signals came late, and /dev/tty was wrong

A pseudo-terminal's signal goes round by the sentry and the daemon, and its reader ran on meanwhile. Reads in such a session are now trapped. Before one returns, the agent pings the sentry, and waits until the daemon has delivered all that came before the ping; after a hang-up it waits for SIGHUP too. A background reader gets SIGTTIN, or `EIO` as POSIX says.
The session's programs are neither placed nor moved, since only this agent knows the terminal.

**Found by** an independent review of version 0.2.0 (f0d7619).

`/dev/tty` now goes by the session: one that `setsid` made has none. In a job that was started at a terminal, every program has its opens trapped, and gets the terminal even if none of its descriptors is one.

Tests: `closing-a-programs-own-terminal-hangs-up-its-jobs`, `ctrl-c-on-a-programs-own-terminal-comes-before-later-input`, `prompt-reaches-a-programs-own-terminal`, `background-reader-leaves-a-programs-own-terminal-alone`, `redirected-program-reaches-the-jobs-terminal`, `new-session-has-no-terminal`.

It costs spreading: what runs under tmux or expect *inside* a job stays on one node, and holds up a drain. Fully redirected programs of a job at a terminal now pay for traps as its others do.

A program that `need` or `vsh` starts in such a session, on the terminal's node, now has its opens trapped too, and so reaches `/dev/tty`: `frame-under-need-reaches-a-programs-own-terminal`.

A background group that changes such a terminal, takes it, or writes to it under `TOSTOP` now gets SIGTTOU: `background-change-of-a-programs-own-terminal-is-stopped`, `background-calls-on-a-programs-own-terminal-are-stopped`.

A terminal that a session's leader made only after its `setsid`, or that it had closed by then, did not become its own by being opened. Whoever makes a pseudo-terminal must unlock it, so that call is now trapped. Opens are trapped from then on in a session's leader, and in any descendant that becomes one: `session-takes-a-terminal-that-it-made-after-setsid`, `session-takes-a-terminal-that-its-parent-made`.

**Still open.** `TCSETS2` or `tcdrain` may go by untrapped. A fully redirected program does not reach `/dev/tty` if none of `vp run`'s own three streams is a terminal. `vsh` itself does not know such a terminal: it cannot open it as `/dev/tty`, nor can a program that it starts on another node, and the foreground group that it sets is not followed. `managed-shell-reaches-a-programs-own-terminal` shows that.
A leader that has never held a terminal, and whose ancestors made none, does not take one by opening it.

A user sees: Under `script`, `expect` or `tmux` inside a job, `vsh` cannot open `/dev/tty`.

**Now a stated limit,** which is no fix. It is loud, and a real `sh` works there. The case `managed-shell-fails-aloud-on-a-programs-own-terminal` asserts what is promised, in place of `managed-shell-reaches-a-programs-own-terminal`.

**Open.** Under `tmux`, `script` or `expect` inside a job, `vsh` cannot open `/dev/tty`.
The case `managed-shell-reaches-a-programs-own-terminal` asks for the right result, and is expected to fail.
