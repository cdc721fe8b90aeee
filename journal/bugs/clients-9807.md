# clients-9807: vp frames listed half of the running frames while a coordinator failed

Found by an independent test of the clients. **Mended.**

**How it showed.** It gave 0 with 3 of 6.

**Cause.** A node that had just got its seat became the scribe, and answered before the other nodes had told it what they run.

**Fix.** On getting a seat, a node asks each member to report, and answers as the scribe only once all have answered or died. Messages keep their order, so an answer follows that node's news.

**Cost.** Two small messages for each node and new seat. If another node is silent just then, questions about the history wait for its verdict.

**Test.** `frames-lists-every-running-frame-while-a-coordinator-fails`.
