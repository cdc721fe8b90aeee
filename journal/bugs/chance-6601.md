# chance-6601: a listing of a full farm did not end on overloaded nodes

**Found by** failures of `listing-of-a-full-farm-kills-no-node` on a slow host. It had passed on three cores in 70 and 105 s.

With 100 nodes on three cores, three listings of 800,000 processes had not ended after 130 s, and the host's anonymous memory had grown from 3.6 to 23 GB. On eight cores they took 40 s.
29% of the processor time went into getting new pages.

**Cause.** A listing went round a relay that had not answered in a second (`looking_patience`), and asked its nodes again. Each answer is a copy of a node's rows, so the slower the nodes were, the more work they got.

**Fix.** A whole listing goes round only a relay that is a suspect or dead, or when data is not getting through. One whose client has gone visits no more nodes. See [the roll call](../roll-call.md).
On a busy host the case failed at 9c80b441, with 19.0 GiB in the daemons. It then passed twice, with 11.2 and 9.1 GiB. The turnstile changed too, and we did not measure the two apart.

**Wrong guesses.** The 8,000 runs of `seq` in the set-up: without them it takes 22 s, not 130, but the listings fare alike. The balancer: a pause of 25 s before the listings changed nothing.

**Not built.** Every node still copies all its rows at once, so three such listings take gigabytes. The wave could only fix the cut, and the lister pull pages, with 8 MiB in flight. A census needs a few columns of all rows, to judge orphans.

**Tests.** `LargeListing.NoNodeIsAskedAgainBecauseItsRelayIsSlow` counts the visits. `listing-of-a-full-farm-ends-on-three-cores` failed only on a slow host, and is left to `make cases`.
