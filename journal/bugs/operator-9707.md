# operator-9707: a shot that is rushed evicts its own running frames

Found by an independent test of the operator's tools.

**Promise.** A waiting need evicts only needs of a lower priority, and `vp priority` of a shot holds for its attempts.

**How it shows.** The recommended shot, one `need --each` with `--evict`, loses its script's machine. Its next attempt begins at once, beside the frames that still run. The wrangler then gives `vp priority shot 50`. All those frames are evicted at once, to make room for the same shot's queued ones, and are rendered again later. So the rush throws away hours of the very shot. The status is 0, and `vp wait` says nothing of it.

**Cause.** `Steering::change_last_attempt` changes only the latest attempt's record. The frames that outlived their script belong to the earlier one, and `Turns::priority_of` gives them its old priority. `overlapped_by` is heeded for limits, and not here.

**Elsewhere.** By reading: any other job whose priority lies between the two evicts them too. If the shot is lowered, they keep the high priority and make way for nobody.

**Fix.** An overlapped attempt has the priority of the attempt that has overlapped it.

**What is left.** The coordinator knows of the later attempt only while that has needs.

**Test.** `rushed-shot-does-not-evict-its-own-frames`.
