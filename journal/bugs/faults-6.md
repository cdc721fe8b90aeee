# faults-6: a killed job with no process left never ended while its client was stopped

A node keeps a job from ending while it has output that the client lacks, unless the job is killed. SIGKILL marked only what was kept when it arrived, and the exits that it caused
were kept afterwards. The mark is now on the job's presence on that node, and is also set when the SIGKILL meets a process on its arrival.

**Found by** the promise check, in an independent review of version 0.2.0 (f0d7619).

The case is `killed-job-ends-though-its-client-is-stopped`. It costs nothing.
