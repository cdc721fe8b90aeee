# promises-4: a job's TMPDIR was removed twice

When the node of a job that had ended died, the job's TMPDIR was removed again, with whatever its owner had since put under that name. The check of the promises met this once.

**Found by** [the promise check](../promise-runs.md).

**Cause.** The first coordinator takes over every listed job whose node has died, and could not know whether that node had done its work. So did each later first coordinator.

**Fix.** A marker is made before the folder: a link beside it, whose name is a hash of the folder's path. It is removed after the folder's contents and before the folder. A node that did not make the folder
removes it only while the marker is there and is the user's. A note in the job's record would have left a gap between the removal and the note, and inode numbers are reused.

**Shown by** `tmpdir-is-removed-only-once`. `test_the_folder_is_removed_although_the_jobs_first_node_died` counted the names in the scratch folder, and now expects the folder and its marker.

**Cost.** Two more changes on the file server for each job. A machine that crashes between the last two steps leaves an empty folder.
