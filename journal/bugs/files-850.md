# files-850: a FUSE mount's locks kept no other machine out

On a declared FUSE mount whose program takes locks and keeps them to its own machine, frames on two machines held one lock at once, with status 0.

**Cause.** Deleting [the emulation of locks](../one-tmp.md#locks). The kernel lists a lock that it has kept from the program, but nothing on the machine shows what the program does with one.

| Option | Why not, or why |
|---|---|
| Refuse locks on FUSE unless the operator declares them | It would fail the mounts that do pass them on |
| Have another machine test the job's own lock | That machine may have a holder of its own, which is the very fault |
| **Lock a new file, and have another machine test that** | Built. It is done once for each job, node, mount and kind of lock, and the call waits for it |

**Refused aloud.** The call gives `ENOLCK`, and the job fails: `lock-on-a-fuse-mount-that-keeps-it-to-its-machine-fails-aloud`.

**Not covered.** The lock is allowed, and the test repeated after 10 s, if no folder on the way is writable, or if no other machine that has the mount answers in 3 s. To wait longer would let one machine's stalled mount hold up the others' jobs.
