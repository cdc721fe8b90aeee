# operator-2207: after a power cut, one node took work on its bare mount point

Found by an independent test of the operator's tools. The machines were up before the server of `scratch`. A `--retry` job rendered its finished frames again, and what it left in `/tmp` vanished under the mount.

**Cause.** Only absent members show that another scratch was in use. Each joiner replaces its own record, so the last saw no trace of the old one, and won its ties of one machine against one.

**Fix.** A scratch that is on one machine's own disk, has no ally and was not in use wins no tie.

**Cost.** After such a start, a file server that is a node itself takes work only once a second machine has mounted it. A machine that is the only one up has no rival, and is judged as before.

**Test.** `retried-job-waits-for-scratch-after-a-power-cut`.
