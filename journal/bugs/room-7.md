# room-7: a frame never started on an idle farm behind 32 others that could not

Forty frames, each with its own `-m`, waited for a drained node. The next frame of the shot could run anywhere, and waited too.

**Found by** an independent review of version 0.2.0 (f0d7619).

A node told the matcher of only the 32 oldest demands of each job.

It now also tells of 32 of the others, and those take turns every half second.

The tests are `Turns.ANeedThatFitsStartsAmidHundredsThatDoNot` and the case `frame-that-fits-starts-behind-many-that-do-not`.

A job with more than 64 different demands on one node sends two messages a second while they wait. A frame among 2,000 that cannot run waits up to half a minute for its turn.
