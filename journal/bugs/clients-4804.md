# clients-4804: a detached job is refused for a stdin that it never reads

Found by an independent test of the fixes to the clients. **Open.**

`vp run --detach` is refused if it merely inherits an unread stdin that is in your own `/tmp`, has been removed, or is a long here-string. So is one inside `vp run submit </tmp/list`.

**Cause.** `launch` takes any unread file on stdin to be meant for the job, and `give_input` (`src/cli/run.cc:169`) adds it to `own_paths`. A nameless one is refused at `:187`. By reading, a later attempt gives 126 if such a file has gone.

**Test.** `detached-job-needs-no-stdin-that-it-does-not-read`.
