# outside-1005: a rekey with a clock two days ahead cut the farm off from etcd

Found by an independent test of what 0.3.0 assumes of its surroundings.

Every other machine refused the new certificate.

**Cause.** As in [outside-1004](outside-1004.md).

**Fix.** The same: a certificate's dates depend on no clock.

**Tests.** `rekey-on-a-machine-whose-clock-is-ahead-harms-no-job`.

**Cost.** As there.
