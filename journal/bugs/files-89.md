# files-89: frames that shared a folder in /tmp failed the job if they ended in the wrong order

`frames-that-share-a-folder-bring-all-and-leave-nothing` failed about one time in ten on a crowded machine. All pictures were there, but the status was 1.

**Found by** a test that failed now and then.

**Cause.** A frame ended while its neighbour's `sleep` still had the tie to the folder that it had inherited. That was taken for a need of the first frame's things, so the script was fetched from home to that machine.
It was then tied there, and its `/tmp/out/*` was taken to have missed home's files. If a frame at home had ended first, the script was tied at home, and stayed.

**Fix.** A tie does not count if another living process answers for the thing, as it already did not for that process itself.

**Shown by** `frames-that-share-a-folder-may-end-one-after-another`. It costs nothing.

**Limits.** A neighbour that is just running `mkdir -p /tmp/out` has been given that name, and still fetches the script.
