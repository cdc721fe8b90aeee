# programs-75: a poll did not see that the job's reader had gone

`vp run tail -f log | head -n 1` did not end until `tail` wrote again. The client learned that its stdout was closed only by writing to it, and the agent watched only pipes between processes for a hang-up.

**Found by** whom, or how, was not recorded.

The client now looks at its pipe when it is asked about room, and the agent treats the job's output like any other pipe. Test: `program-hears-that-the-jobs-reader-has-gone`.

A poll that watches the job's output only for a hang-up now costs a round trip to the client, or a quarter of a second if that is silent. One that waits asks four times a second.
