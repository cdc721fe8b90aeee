# Giving memory back

**The problem.** A daemon that had once run a big job kept its heap for good. glibc returns only the top of the heap by itself, and one
long-lived table above the job's processes pins all of it.

**The choice.** `malloc_trim` returns free pages from anywhere, but walks the whole heap, and a job's end is exactly the moment that
must be quick. So a daemon looks at each heartbeat, and trims once its processes have fallen to half their peak, by at least 256, and it
has then been quiet for five seconds. A shot that ends beside 39 others therefore trims nothing, and the next shot reuses its pages.

One job of 60,000 sleeping processes on two nodes, one run; anonymous memory of each daemon, in MiB:

| Idle | With the job | 2 s after its end | 10 s after |
|---|---|---|---|
| 1.1, 1.1 | 56, 85 | 56, 77 | 7.3, 8.5 |

We have not timed the trim, nor looked for what holds the rest.

**Counting processes was not enough.** In a soak the coordinators went from 2.5 to 9 MiB with no processes to lose: they read every job record
again in each view. So a quiet daemon now also trims once it has touched 1 MiB of new pages since the last time, whatever for. That took a
coordinator from 6.2 MiB to 3.6 and other nodes from 2.8 to 2.0, so it stays. But it comes seconds late, and was [not the cure](coordinator-memory.md) for the soak.
