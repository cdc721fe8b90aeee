# chance-8002: a kept frame went on with a licence that another had been given

Two frames ran under a count of one. The simulated test of kept frames found that for 2 seeds of about 15,000, so it would have failed about one `make test` in 40.

**Cause.** A storm of loss held a frame's lien up for a second on its way to the matcher. Meanwhile the frame's node restarted, and the matcher gave its seat away.
The need's node told the host that the frame was under a lien, and so it went on. The matcher's refusal came 0.2 s later, when the frame had an attempt and could no longer be forsaken.

**Fix.** A host no longer takes anybody's word for a lien. It checks every frame that has counts against the matcher's books, as it did those of heirs.

| Option | Why not |
|---|---|
| The need's node waits for the matcher to confirm the lien | A matcher that gave the seat away and died would leave the same hole, since the next one accepts every lien in the holdings |
| End a running frame at the refusal | Both would have run until then |

**Cost.** Such a frame goes on only once the matcher has heard from every node. If the farm is beyond a total at that moment for another reason, such as a lowered count, the frame starts afresh though it had a lien.

**Test.** `KeptFramesUnderFaults.DoNotGoOnUnderALienThatCameTooLate` replays the first seed. With the fix, the second passes too, as do 24,000 new ones. `models/keeping.pml` takes a lien to be immediate, and so could not show this.
