# operator-1007: a job's next attempt could use another renderer

Found by an independent test of the operator's tools. The machine where a job was submitted was lost. The next attempt began on one that had missed an upgrade, which then stood in as the model.

**Cause.** What was known of the model lasted only as long as the attempt's processes.

**Fix.** The model puts up to 64 of the job's programs on its record, and they bind later attempts. The script also keeps off machines that the last attempt passed over. We rejected a vote among machines, which is wrong early in an upgrade.

**Cost.** A new field, a write to etcd for each new program of a job with `--retry`, and the model's reading of that program.

**Not mended.** Libraries and other files are not recorded, nor is a program that a real program ran on the model outside any need. For those, an outdated machine that the last attempt never met can still become the model.

**Tests.** `next-attempt-passes-over-a-machine-that-missed-the-renderers-upgrade`, `next-attempt-is-held-to-the-renderer-behind-its-wrapper`.
