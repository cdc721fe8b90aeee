# night-1311: a leftover process of a finished need fails the job if it times out

A leftover process of a finished need fails the job if it times out.

**Found by** an independent test of the mends to retries.

**Cause,** from reading. the new notice in room/leases.cc `expire`. (It is the price of night-1004; with `-o` you could compare the outputs' stamps.).

**Open.** No fix has been tried. It is shown by `finished-shot-succeeds-though-a-frames-leftover-times-out`.
