# streams-700: exits, and `vp ps`, waited for a stranger to end

In two of fifteen nights, finished frames of a `make` were not reported for minutes, and every listing hung meanwhile.

**Cause.** An exit waits until the copy that its move left has closed its pipes, and an agent knew such copies only by their threads' IDs. It looked at those when it was next asked, perhaps much later. By then the machine had given one to another process.

**Fix.** The agent also notes each thread's start time.

**Test.** `exit-does-not-wait-for-a-stranger-with-a-moved-programs-real-pid`.
