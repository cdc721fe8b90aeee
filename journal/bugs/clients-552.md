# clients-552: a background command's output is dropped after `exit` from `vp shell`

On Linux it goes on reaching the terminal.

**Found by** reading.

**Cause.** The client leaves with the shell, and the output of a job with no client is discarded.

**Open at 2262ee74.** To fail those writes, as for [a job that is hung up](clients-546.md), would end every frame that prints its progress, and these are meant to outlive `exit`.
The case is `background-command-prints-after-the-shell-has-exited`.

**A failed attempt.** As it left, the client started `vp attach JOB </dev/null`, to stay behind and print. The case passed.
But the job then depended on the terminal again: after `(sleep 6; : >saved) & exit`, closing the window ended the command, which outlives that today. That loses more, so it was not kept.
What is written between the two clients would also still be dropped. The job's record would need a kind of client that shows output, and whose loss hangs nothing up.

**Mended.** The output goes to `vp-J.out`, as for [clients-546](clients-546.md). Nothing is lost, though Linux would show it on the terminal.
