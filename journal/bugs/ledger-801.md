# ledger-801: `--detach --retry` refused a studio's environment

A plan could have 128 KiB, and an environment of 200 KB is a tenth of what Linux allows.

**Mended.** The plan is compressed with zstd, and may then have 1 MiB, which with the rest of the record fits etcd's largest request. The case is `retried-job-may-have-a-large-environment`.
An environment of more than that which does not compress is still refused aloud. A plan in several keys would lift that, but needs its own rules for writing, loading and expiry.
