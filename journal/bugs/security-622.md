# security-622: `vp cluster up` with options undid the operator's edits

After `down --keep` or a reboot, the same `vp cluster up --nodes N` wrote the nodes' files anew, in silence. `allow_users` was gone, and a banned user could run jobs.

**Found by** an independent test of the operator's tools.

**Cause.** Any option made `up` write a new plan, without a look at the old files.

**Fix.** A local node's file ends with a comment that has the checksum of what `up` wrote. An edited file is kept if the new plan for it has the same checksum. Otherwise `up` refuses, and changes no file. A file of an earlier release has no checksum, and counts as edited if it has an access list.

**Test.** `cluster-up-again-keeps-the-access-list`.

**Cost.** To give a kept cluster other options, the operator must first remove the files that he has edited.
