# clients-6802: a retry cuts off the zeros that another program has appended

Found by an independent test of the mend of [operator-5209](operator-5209.md), which causes it and names it as its cost.

With `vp run --retry 1 shot >picture`, zeros that another program has appended to the picture are gone after a retry, and its later bytes land too early. The job gives 0, and need not have reserved or written anything. 0.3.0 kept them.

**Cause.** `ends_in_empty_room` takes written zeros for reserved room.

**A possible mend.** Cut only if the job has asked to open that file anew, or only if `SEEK_DATA` finds nothing beyond the last block that the job wrote.

**Fix.** The mend of [operator-5209](operator-5209.md) is undone.

**Test.** `retry-cuts-no-black-rows-that-another-wrote`.
