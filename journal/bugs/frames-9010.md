# frames-9010: a mount inside another left its machine fenced for good

After a cut, the machine logged `discarding` and never finished, so all its NFS hung.

**Found by** an independent test of kept frames and real NFS.

**Cause.** The mount was opened by its path behind the shut gate, which needs the outer mount's server. Forcing then did nothing, for ever.

**Fix.** The warden holds a copy of each mount from when it first sees it, and forces that in a namespace of its own. A discard that cannot end is given up, and the jobs are told that writes may have landed.

**Tests.** `machine-with-a-mount-inside-another-is-unfenced-after-a-cut`, on real NFS.
