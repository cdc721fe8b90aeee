# files-225: hard links that a frame leaves in /tmp become separate files

Its parent wrote to one name, and did not find that by the other.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** Each name is copied by itself.

**An attempt** made each later name a link to the first copy, and the case passed. But a file with two names is never replaced, so a shot that renames a new link onto `latest` failed on its second run.
We took it out again. `shot-that-leaves-hard-links-can-be-run-again` guards against it.

**Fix.** Each later name is again a link to the first copy. An older file with several names may now be replaced if the child renamed onto it, or if the child's file has all those names too.
The agent remembers that it changed such a file itself by taking a name from it, so that this is not taken for somebody's work.

**Tests.** `hard-links-that-a-frame-leaves-stay-one-file` and `shot-that-writes-and-links-the-same-names-can-be-run-again`.

**Cost.** A later frame that truncates just one name of such a file fails the job, with both files kept, as for any file with two names. `Bond`, `Entry` and `Put` have more fields.
A name that cannot be linked, since its folder is on another mount there, gets a copy of its own.

An independent attack found that the first version spared an older file's other name although the frame had written into that file before renaming onto it, and gave a new file the mode of one that its link replaced.
Both are mended: `what-a-frame-writes-to-a-linked-file-outlasts-a-rename-onto-it` and `frames-new-file-keeps-its-mode-when-its-link-replaces-a-private-one`.
