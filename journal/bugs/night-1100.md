# night-1100: a next attempt is held only to the first one's programs

**Found by** reading, as what the mend of [operator-1007](operator-1007.md) leaves.

**Cause.** Only programs' stamps are kept on the job's record, so a library or another file that differs goes unnoticed once the submitting machine has gone.

**Open.** The record cannot hold them: it is written anew for each entry, and a renderer reads thousands of files. The model would have to list what the job reads there, beside the receipts, and a stand-in load that. No code has been tried. It is shown by `next-attempt-is-held-to-the-files-that-the-first-one-read`.
