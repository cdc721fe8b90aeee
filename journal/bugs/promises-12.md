# promises-12: a write succeeds after `wait` has returned the pipe's last reader

Such a write brings SIGPIPE (P113). The promise check's new judge saw it succeed six times in about 2,000, in seeds 610102 to 610104, in two ways.

- The reader was killed by node failure (twice). Its death is reported at the verdict, but its node's hold on the pipe is dropped only when the view has settled.
- The reader exited by itself (four times, once with no fault). In the three that were looked into, the writer was a real program that had been moved while that reader lived. We do not know the cause, and four attempts to stage it failed.

K21 admitted the like for a reader that is a real program, but some of these readers were managed shells.

**Still open.** No fix was attempted. The case `write-after-wait-finds-its-lost-reader-gone` shows the first way, and its control passes. Only the client `late_writes` of the promise check shows the second.

A user sees: a write to a pipe just after `wait` has returned its last reader can succeed, and only a later one brings SIGPIPE.
