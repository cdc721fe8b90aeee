# night-1308: a `need -o` that reads an empty pipe on stdin is ended

A `need -o` that reads an empty pipe on stdin is ended.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. deed.cc `describe_deed` withholds the job's own stdin too.

**Open.** No fix has been tried. It is shown by `frame-finds-the-end-of-a-jobs-empty-stdin`.
