# clients-406: a job with all three streams redirected had no /dev/tty

Under `vp run shot <list >log 2>&1` at a terminal, a real program that opened `/dev/tty` got "No such device or address".

**Found by** an independent test of the clients.

**Cause.** A job was given a terminal only if one of the client's standard streams was one.

**Fix.** `StartJob` has a new field, which says that the client can open its terminal.

**Cost.** The programs of such a job have their terminal calls trapped, as those of any job at a terminal have.

**Test.** `job-with-all-streams-redirected-reaches-its-terminal`.

It was undone for a client under `nohup` or in the background: see [clients-433](clients-433.md).
