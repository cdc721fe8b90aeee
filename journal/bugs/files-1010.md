# files-1010: closed temporary files filled the scratch folder

Forty files of 4 MiB, each removed as soon as it was made and closed soon after, filled 64 MiB.

**Found by** an independent test of shared files.

**Cause.** A removed file of up to 1 MiB keeps its hidden name until the job ends. Its size was taken at the removal, when a temporary file is empty.

**Fix.** Such a file is weighed again after 0.1 s, and then at pauses that double. Once it is large, the job is asked who has it.
To ask about every file would be simpler, but each question visits the whole job, and every frame of a shot removes small files.

**Test.** `closed-temporary-files-give-their-room-back`.

**Cost.** About ten looks at each small removed file in its first two minutes, and ten more in a day. Up to 1,024 files of up to 1 MiB on each node still stay until the job ends.
