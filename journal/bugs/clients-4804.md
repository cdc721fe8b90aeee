# clients-4804: a detached job is refused for a stdin that it never reads

Found by an independent test of the fixes to the clients.

`vp run --detach` is refused if it merely inherits an unread stdin that is in your own `/tmp`, has been removed, or is a long here-string. So is one inside `vp run submit </tmp/list`.

**Cause.** `launch` takes any unread file on stdin to be meant for the job, and `give_input` adds it to `own_paths`. A nameless one is refused at `:187`. By reading, a later attempt gives 126 if such a file has gone.

**Fix.** No stdin is a reason to refuse a job. If the file cannot be opened, `vpinput` withholds stdin, and only a read fails the job. See [clients-4800](clients-4800.md).

**Cost.** A job that reads such a stdin, and would have been content with none, fails. A list on one machine's own disk no longer brings the job to that machine.

**Test.** `detached-job-needs-no-stdin-that-it-does-not-read`.
