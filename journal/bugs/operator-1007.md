# operator-1007: a job's next attempt could use another renderer

Found by an independent test of the operator's tools. The machine where a job was submitted was lost. The next attempt began on one that had missed an upgrade, which then stood in as the model.

**Cause.** What was known of the model lasted only as long as the attempt's processes.

**Fix.** The model puts up to 64 of the job's programs on its record, and they bind later attempts. The script also keeps off machines that the last attempt passed over. We rejected a vote among machines, which is wrong early in an upgrade.

**Cost.** A new field, a write to etcd for each new program of a job with `--retry`, and the model's reading of that program.

**What it left,** libraries and other files, is [night-1100](night-1100.md).

**Tests.** `next-attempt-passes-over-a-machine-that-missed-the-renderers-upgrade`, `next-attempt-is-held-to-the-renderer-behind-its-wrapper`.
