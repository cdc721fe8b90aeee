# operator-9710: after a count is lowered, a daemon's restart costs a kept frame its work

Found by an independent test of the operator's tools. **Open.**

**Promise.** Lowering a count ends nothing. A kept frame outlasts a restart of its daemon, and its licences stay booked meanwhile. The manual excepts a lowered count only for a frame whose script is lost.

**How it shows.** Two kept frames hold two licences, and the operator lowers the count to one. Their machine's daemon is restarted, with the script alive elsewhere. One frame starts afresh, and uses a retry. The notice says that "its licences had gone to another need", though no other had any.

**Cause.** By reading: the frame's booking goes with its node, and `Matcher::on(Lien)` then admits the lien only if that many are free under the present count.

**Elsewhere.** By reading: a cut or a pause of the machine. With a count of 0, as while a licence server is serviced, every such frame is lost.

**Suggested fix.** Refuse a lien only if a grant has been made from those licences since the booking was dropped.

**Test.** `kept-frame-outlasts-a-restart-after-its-count-was-lowered`.
