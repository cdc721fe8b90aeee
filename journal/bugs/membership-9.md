# membership-9: deaths were reported late when the coordinators changed

Also faults-3.

**Found by** an independent review of version 0.2.0 (f0d7619).

**How it showed.** While coordinators were drained or restarted, a crash was reported after 12 to 16 s, and once after 42 s.

**Cause.** A verdict needs a majority of each former term until its mandates have ended. That wait began again for all terms at every change, and a former coordinator could not vote. A new coordinator also watches from zero, and nothing kept seats from changing again.

**Fix.** Each former term is timed by itself (`FormerTerms`). A former coordinator counts as a vote one lease after its obituary, or after a heartbeat has shown that it knows of the term's end.
A change that can wait does, for up to 10 s, while any node is a suspect.

**What went wrong first.** A forced change brought the waiting ones along, and a new coordinator, which suspects nobody yet, made them too. The new seeded test found the first, and both were mended together.

**Tests.** `death-is-reported-in-10-s-while-coordinators-are-drained`, `death-is-reported-in-time-while-coordinators-restart`; `Membership.AVerdictComesInTimeWhileTheCoordinatorsKeepChanging`.
`models/lease.pml` has the new rule, and finds an error if a former coordinator counts at once, or if only the last term is asked. With three terms its search was cut short at 34 million states, with no error.

**Cost.** A drain of a coordinator waits for a silent node's verdict, as it did anyway for the view to settle. The charter's format changed; that of protocol 4 is still read.
