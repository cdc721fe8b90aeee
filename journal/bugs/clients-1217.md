# clients-1217: output through a new link into one's own `/tmp` was lost

`--output` with a link to a file that did not yet exist in the user's `/tmp` was accepted, and `vp logs` printed nothing, with status 0.

**Found by** an independent test of the clients.

**Cause.** `weakly_canonical` leaves a dangling link as it is, so the node judged the link's own path.

**Fix.** The last links are followed first, so such a job is refused like any other with its output there.

**Test.** `output-through-a-new-link-to-ones-own-tmp-is-not-lost`.
