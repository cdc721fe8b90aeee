# clients-552: a background command's output is dropped after `exit` from `vp shell`

On Linux it goes on reaching the terminal.

**Found by** reading.

**Cause.** The client leaves with the shell, and the output of a job with no client is discarded.

**Still open.** No fix has been built. To fail those writes, as for [a job that is hung up](clients-546.md), would end every frame that prints its progress, and these are meant to outlive `exit`.
A child of the client would have to stay behind and print, until the job ends or the terminal closes.
The case is `background-command-prints-after-the-shell-has-exited`.

A user sees: what a background command of `vp shell` prints after `exit` is dropped, though its writes succeed, so `cat part && rm part` there loses both.
