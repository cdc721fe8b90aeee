# clients-2208: ffmpeg in a loop over a list made no movies under `need -o`

It looked at its stdin for a key, and was ended.

**Found by** an independent test of the clients.

**Cause.** The mend of [night-1003](night-1003.md) ends every reader of a withheld stdin. Its poll is the same as that of `if read -t 0; then cat; fi`, which must not find nothing.

**Fix.** The poll still says "ready", but a read of one byte that follows it is interrupted. One that looks for a key goes on. One that wants input asks again, and is ended.
An end of file would have made bash's `read -t 0 && read line` find nothing in silence.

**Not mended.** Python repeats an interrupted read by itself, so its look for a key is ended if stdin is a list.

**Tests.** `ffmpeg-in-a-loop-over-a-list-makes-its-movies`, `frame-that-polls-and-reads-bytes-makes-no-empty-picture`.
