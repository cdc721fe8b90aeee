# clients-603: `timeout vp run` could kill a job with no grace

In 5 of 120 runs on a busy core the job got SIGKILL at once, so the trap that saves its work was cut off.

**Found by** an independent test of the clients.

**Cause.** `timeout` signals its child, and then its whole group. If `vp` ran between the two, it took the second for the user's second try.

**Fix.** A SIGINT or SIGTERM that repeats the last one within half a second is dropped if it comes from the leader of `vp`'s process group, or from its parent after somebody else's.
Only one is dropped ([now one of each kind](clients-558.md)), and never a key that is typed.

**Cost.** A script that leads `vp`'s group, and sends two signals within half a second on purpose, has to send a third or wait for the grace.

**Test.** `timeout-leaves-a-job-its-grace`. The rule for a parent that passes a signal on has no test.
