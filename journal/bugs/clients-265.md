# clients-265: an empty stdin is a pipe inside the job

A user sees: under `vp run ... </dev/null`, and in every detached job, `[ -p /dev/stdin ]` is true. A script that takes its list from stdin if that is a pipe does nothing, with status 0.

**Found by** an independent test of the clients.

**Cause.** A client's stdin is shown as a terminal, a regular file, or else a pipe.

**A failed attempt.** Such a job was given the real `/dev/null`. That mended this, but `vp attach` could then no longer give the job input, as it promises to. So it was undone, and `attach-gives-input-to-a-job-that-began-with-none` guards that.

**Still open.** The client's channel could be kept, and shown as a device. That would trap every `stat` of nearly every real program, and has not been tried.
The case `empty-input-is-no-pipe` shows it.
