# jobs-9215: a skip of one eye's frame skipped the other's

From the job's second attempt on, and in a larger chunk, frames that nobody had given up were missing, with status 0.

**Found by** an independent test of frames and retries.

**Cause.** The mark was named by the need's name, folder, words and inputs alone. And `vp skip` chose its needs anew while it waited, so it also took a namesake that was queued just then.

**Fix.** The mark also has the names of `-o` and the chunk, and the environment if there is no `-o`. `vp skip` keeps to the needs that it first found. Marks of earlier releases still count.

**Cost.** One more `stat` for each named need that a later attempt runs.

**Test.** `skip-of-one-eyes-frame-does-not-skip-the-others`.
