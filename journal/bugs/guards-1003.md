# guards-1003: resuming many large jobs killed the coordinators

Found by an independent test of the guards between users. One user resumed 80 jobs with 600,000 arguments each.

**Cause.** All were unpacked and started in one turn.

**Fix.** A turn starts one, and users take turns.

**Cost.** At most 500 next attempts begin in a second.

**Tests.** `many-large-jobs-resumed-at-once-kill-no-node`.
