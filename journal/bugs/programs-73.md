# programs-73: FIONREAD gives 1 for any amount of input

**Still open.** The documents gave this as a difference, but it is not what Linux does. A pipe's home, or the client, says only whether a read would wait. No fix was built. `program-can-count-the-bytes-in-the-jobs-input` shows it.

A user sees: `FIONREAD` gives 1 for any amount of input in the job's stdin, or in a pipe of another node's.
