# ops-601: `vp cluster rekey` overwrote the key to the operator's own etcd

On a farm with the operator's own etcd, whose client certificate was kept as `etcd.crt` and `etcd.key` beside the credentials, each step gave 0. The operator's key was then gone, and no node could reach etcd.

**Found by** an independent test of the operator's tools.

**Cause.** Any certificate of that name that listed hosts was taken for one that `vp cluster plan` had made.

**Fix.** Only a certificate that signs itself and has a name of the form that `vp` gives is renewed. Any other is left alone, and only the cluster's secret changes.

**Test.** `rekey-keeps-the-key-to-the-operators-own-etcd`.
