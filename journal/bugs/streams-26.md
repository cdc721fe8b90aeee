# streams-26: `vp attach` exited 0 when it could not write a detached job's output

The failure was only a warning. It is now a notice, which forbids success. So is a failure to read the job's file.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: the case `attach-fails-if-it-cannot-write-the-output`. It cost nothing.
