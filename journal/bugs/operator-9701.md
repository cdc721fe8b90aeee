# operator-9701: a machine that still mounts a folder's old server renders onto it

Found by an independent test of the operator's tools.

**Promise.** A node takes work only while it has every declared folder. The manual says how to move one: copy it with its marker, and mark it again.

**How it shows.** The operator does so, and one machine is off meanwhile, or its remount fails. It returns with the old mount and takes work, and `vp nodes` says nothing. A shot gives 0 with 6 of its 8 pictures on the new server and 2 on the old one, which is about to be retired. By the same cause, that machine reads old scenes.

**Cause.** `SharedFolder::is_same` (`likeness/shared_folders.cc`) accepts the marker *or* the origin. The old server still has the marker, and `mark` (`cli/cluster/mark.cc`) keeps it, and changes only the origin.

**Elsewhere.** By reading: `scratch` and `history`, and any replica or snapshot of a declared folder that is mounted in its place.

**Fix.** `vp cluster mark` gives a folder that is on another server than before a new marker, so the old copy matches by neither.

**Test.** `machine-that-still-mounts-the-old-server-gets-no-frame`.
