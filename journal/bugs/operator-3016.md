# operator-3016: a drain parts a script from its helper's server

`vp drain`, even with `--wait`, moves a `--place here` script away from its helper's server on localhost. Its connections are then refused, and the job can give 0.

**Found by** an independent test of the operator's tools.

**Cause.** Only the listener and its children are tied, and `balance/drain.cc` moves the rest of the job at once. It is a sibling of operator-3011.

**Fix.** That of [operator-3011](operator-3011.md): the listener is an anchor.

**Test.** `drain-parts-no-script-from-its-helpers-port`.
