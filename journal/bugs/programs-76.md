# programs-76: a process knows of only eight subreapers

**Still open.** The documents gave this as a difference, but it is not what Linux does. Each process carries the list of its subreapers, which is bounded. No fix was built. `ninth-subreaper-adopts-an-orphan` shows it.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

A user sees: An orphan whose eight nearest subreapers have all ended goes to init, and not to the ninth.
