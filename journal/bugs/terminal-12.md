# terminal-12: `vp shell` stayed raw after a full-screen program was killed

Nothing put back the modes that the program had changed.

**Found by** an independent review of version 0.2.0 (f0d7619).

The client notes the modes whenever a shell gives the terminal away. vsh asks for them back when it takes the terminal from a
command that was killed or stopped, as bash does.

`shell-is-usable-after-a-full-screen-program-is-killed` shows it.

It has no cost.
