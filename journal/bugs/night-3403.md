# night-3403: a link that is made again costs a checkpoint

Found by an independent test of the mend of [night-2104](night-2104.md), which has caused it. **Open.**

`ln -sfn` with an unchanged target, on the way to an input, makes an evicted frame begin afresh with no notice.

**Cause.** The link's inode and time (`files/receipts.cc:180`) now count for `VP_RESUME` too. The manual says so only of receipts.

**Why that mend stays.** A link that is made again looks just like one that was turned and put back, and a wrong picture is worse than lost time.

**Test.** `frame-resumes-though-its-scenes-link-was-made-again`.

**No stamp can mend it.** `frame-does-not-resume-after-its-scenes-link-was-turned-and-put-back` leaves the same trace, a new link with the old target, and must begin afresh. To leave links out of the comparison for `VP_RESUME` would give that frame a wrong picture. A fix must know where each of the frame's opens led, and none was built.
