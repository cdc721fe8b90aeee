# security-300: a full disk left a change of the secret half made

The second step of `vp cluster rekey` replaced etcd's key before it wrote the certificate. If that write failed, the step could never be repeated, and the machine's servers no longer started.

**Found by** an independent test of the operator's tools.

A step now writes all of its files as drafts, the credentials last, and only then renames them. A repeat that finds the draft of the credentials finishes the renaming. The case is `rekey-goes-on-after-a-full-disk`.
