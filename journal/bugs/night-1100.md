# night-1100: a next attempt was held only to the first one's programs

**Found by** reading, as what the mend of [operator-1007](operator-1007.md) left.

**Cause.** Only programs' stamps were kept, on the job's record, so a library or another file that differed went unnoticed once the submitting machine had gone. The record cannot hold them: it is written anew for each entry, and a renderer reads thousands of files.
And a model did not even see what was read on itself.

**Fix.** A job with attempts keeps its model's log beside its receipts (`likeness/model_log.h`).

1. The model's own processes ask their node, as those of any other machine do.
2. Whoever answers as the model syncs each new mark and sighting to the log before the answer leaves.
3. A machine that stands in reads the log first. One that differs is passed over, so the job need not fail.

**What the plan had missed.**
- A mark that disagrees decides nothing, and only marks of bytes were heeded afterwards. So another link, another listing, an extra file, or a Python source that is only tested, all passed.
  The log now adds a link's text, a tested file's digest and a listing's digest, and a stand-in gives no mark of its own for a path of which anything is known.
- Marks can show that a machine differs, but not all that the model had. A stand-in that lacked a program made a sighting that was not runnable, and so passed over the machine that had it. Each machine now judges itself by the log, unless the stand-in is like the model.
- Needs that went to try other machines filled the farm and waited for each other's room. A machine that differs now asks up to 16 others first, and goes only to one that is alike.
- What an attempt had made on the model's own disk would have bound the next, and no machine has that. So the log leaves out whatever has changed since its first attempt began.
- A log that cannot be written must not stop the job. Its record then says so, and only a later attempt whose model has gone fails.

**Rejected.** To ask up to seven machines about each unknown file, and fail if they differed. It was silent if they all agreed, and failed for files that nobody had read. A majority would not do, since most machines may be the outdated ones.

**Cost.** Under `--retry`, programs start as slowly on the model as on any other machine, and the first question about a file waits for a sync in the scratch folder.
The job's record is told of a log that has been given up without waiting for etcd, so that a job still runs while etcd is down.

**Tests.** `next-attempt-is-held-to-a-file-that-only-the-lost-machine-had`, `next-attempt-is-held-to-the-files-that-the-first-one-read`, `next-attempt-is-held-to-links-listings-and-tested-files`,
`next-attempt-fails-if-no-machine-is-like-the-lost-one-until-it-is-resumed`, `next-attempt-fails-if-the-lost-machines-files-could-not-be-recorded`.
