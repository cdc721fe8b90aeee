# operator-1011: `vp usage` at a bare mount point gave nothing, with status 0

A workstation had the history's folder, but had not mounted the server there.

**Found by** an independent test of the operator's tools.

**Cause.** A folder of the right name was taken for the history.

**Fix.** A folder with no job in it counts as absent, so the files are fetched through a node.

**Test.** `workstation-that-has-not-mounted-the-history-still-reports-it`.
