# clients-554: a signal interrupted a call on the client's file

With `vp run prog >file`, a program whose handler had no `SA_RESTART` lost lines from the middle of the file when its server stalled, with status 0. A read of a stdin that was a file failed likewise.

**Found by** an independent test of the clients.

**Cause.** The call waited as on a pipe, so a signal gave `EINTR`, at which stdio drops its buffer.

**Fix.** If the stream is a regular file, or led to one when the job began, the call is made again after the handler.
Since [clients-262](clients-262.md) a write seldom has to wait for room, and the case fails on the older code only by its read.

**Test.** `signal-does-not-interrupt-a-call-on-the-clients-file`.

A `read` or `write` of over 64 KiB that a signal meets midway still gives a short count, which is part of [clients-551](clients-551.md).
