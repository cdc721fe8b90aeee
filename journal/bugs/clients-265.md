# clients-265: an empty stdin is a pipe inside the job

**Found by** an independent test of the clients.

**Cause.** A client's stdin is shown as a terminal, a regular file, or else a pipe.

**A failed attempt.** Such a job was given the real `/dev/null`. That mended this, but `vp attach` could then no longer give the job input, as it promises to. So it was undone, and `attach-gives-input-to-a-job-that-began-with-none` guards that.

**Open at 2262ee74.** The client's channel could be kept, and shown as a device. That would trap every `stat` of nearly every real program, and has not been tried.
The case `empty-input-is-no-pipe` shows it.

**Mended.** The job gets the real `/dev/null`. The price is the one that undid the first attempt: `vp attach` no longer gives such a job input. That is a change of promise, and its case is [retired](../retired/streams.md). [The design](../redirected-files.md) has the rest.

**Open.** `vp attach` gives no input to a job that was started detached or with `</dev/null`.
The case `attach-gives-input-to-a-job-that-began-with-none` asks for the right result, and is expected to fail.
