# membership-14: a farm that was shut down in good order did not start again

**How it showed.** The last seat went to a workstation, which was then switched off. In the morning no render node could join, and no log said why.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Only a coordinator admits nodes.

**Fix.** If no member on record takes work, a joiner that does, and has had no answer for a few seconds, takes the seats through the store. No job can be lost by that.
A term can now be ended from outside, so coordinators of which none takes work prove their mandate only by the store. A joiner that gets no answer logs whom it waits for.
Leaving the seats empty would have been simpler, but the workstations could then answer no listing.

**Tests.** `farm-starts-without-a-workstation-that-was-switched-off-last`; `AFarmStartsAgainWithoutTheWorkstationThatHadTheLastSeat`.

**Cost.** While only workstations have seats, an outage of etcd freezes them.
