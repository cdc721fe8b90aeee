# ops-607: two builds had one protocol's number and misread each other

The builds 7e866212 and ccae3505 both said "protocol 5", but about 25 of their messages differ. So an upgrade one node at a time was let in, and then no view settled and `vp run` hung.

**Found by** an independent test of the operator's tools.

**Cause.** Version 5 had not been released, so we recorded its layouts again and did not raise it. That went round the test which is there to prevent this.

**Fix.** Both protocols were raised to version 6, so such a node says "cannot join" and the farm carries on.
We then made the same mistake with the messages of [core-460](core-460.md), as an independent reader pointed out, so the nodes' protocol is now at 7.

**Test.** `tests/layout` fails whenever a layout changes under one version, and `tests/e2e/test_upgrade.py` shows the refusal. No test has the older build, so none fails without this change.
