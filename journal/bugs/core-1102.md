# core-1102: one request of 8 MiB held a daemon for 2 s, and took 900 MB

**Found by** an independent test of the guards between users, which saw it once.

**Cause.** Only a request's bytes were limited. An empty word is one byte in the request, and about a hundred in the copies that a node makes.

**Fix.** A request may have 786,432 items in all its lists. That is checked as each list's length is read. Linux passes at most 6 MiB of arguments and variables, which is under 700,000, so `vp` can make no such request.

**Test.** `SessionTest.ARequestOfMillionsOfEmptyWordsIsRefused`.

**What is left.** A request at the limit is still one step, with a tenth as many items.
