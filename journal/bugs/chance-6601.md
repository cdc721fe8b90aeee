# chance-6601: a listing of a full farm does not end on overloaded nodes

**Found by** failures of `listing-of-a-full-farm-kills-no-node` on a slow host. It had passed on three cores in 70 and 105 s. **Open.**

With 100 nodes on three cores, three listings of 800,000 processes had not ended after 130 s, and the host's anonymous memory had grown from 3.6 to 23 GB. On eight cores they took 40 s.
29% of the processor time went into getting new pages.

**Cause, by reading.** A listing goes round a relay that has not answered in a second (`looking_patience`), and asks its nodes again. Each answer is a copy of a node's rows, so the slower the nodes are, the more work they get.

**Wrong guesses.** The 8,000 runs of `seq` in the set-up: without them it takes 22 s, not 130, but the listings fare alike. The balancer: a pause of 25 s before the listings changed nothing.

**Not built.** A patience that grows while answers keep coming. It would change the waves' protocol, and so their model.

**Test.** `listing-of-a-full-farm-ends-on-three-cores` fails only on a slow host, and is left to `make cases`. The first case now has the whole machine.
