# overload-9103: a grace of 2 s lasted 85 s beside a slow node

**Found by** an independent test of the system under load.

**How it showed.** With one node of the job 400 ms away, SIGKILL came after 85 s.

**Cause.** Each slow roll of the job's nodes spent only 20 ms of the grace.

**Fix.** The clock stops for a dozen times what the slowest roll took beyond 0.5 s. After that a slow roll is taken again at once, and only a quick second one shows a stall.

**Cost.** Beside that node the grace still takes about 5 s, by arithmetic.

**Test.** `grace-is-kept-beside-a-slow-node`.
