# clients-2203: a parked frame goes on though its output was rewritten

It gets a receipt for the mixture.

**Found by** an independent test of the clients.

**Cause.** Only the inputs are stamped for a parking.

**Open.** They are stamped while the frame still runs, so to add its outputs would have every frame that writes as it goes start afresh. The parker needs a step after the freeze. No code has been tried.
