# operator-3016: a drain parts a script from its helper's server

`vp drain`, even with `--wait`, moves a `--place here` script away from its helper's server on localhost. Its connections are then refused, and the job can give 0.

**Found by** an independent test of the operator's tools.

**Cause.** Only the listener and its children are tied, and `balance/drain.cc` moves the rest of the job at once. It is a sibling of operator-3011.

**Open.** The case `drain-parts-no-script-from-its-helpers-port` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
