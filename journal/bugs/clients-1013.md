# clients-1013: exact counts fell as a coordinator restarted

`vp jobs` gave 10 done of 12, and called that `exact`.

**Found by** an independent test of the clients.

**Cause.** A new coordinator answered from what it had heard so far. It lacked the nodes that had yet to greet it, and the dead, whose shares the others put on record only a second or two later.

**Fix.** It answers only after the muster for the view that seated it. Whenever the seats change, whoever has accounts of a job's dead nodes sends them to the coordinators, ahead of its answer to that muster.
The first guess was that the muster alone would do. The case failed just as before: the missing share was the coordinator's own former one.

**Test.** `exact-counts-do-not-fall-as-a-coordinator-restarts`.

**Cost.** While a new coordinator's muster awaits a silent node, a listing that asks it takes 0.5 s, and has only the record's figures, which are not `exact`.
