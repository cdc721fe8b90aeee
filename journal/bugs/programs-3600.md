# programs-3600: `mkdir -p` in `/dev/shm` fails in a frame that cannot move

Found by an independent test of the mends to real programs.

`mkdir -p /dev/shm/render/N` fails with "File exists" in a need or socket holder that cannot go to the machine which has `/dev/shm/render`.

**Cause.** `seek_name` (`ties/shared_memory.cc:26`) gives `EEXIST`, but the look that follows cannot move, and finds nothing.

**Test.** `needs-on-two-machines-each-make-their-scratch-folder-in-dev-shm`, `needs-with-scratch-folders-below-one-in-dev-shm-spread`, `frames-with-sockets-each-make-one-folder-in-dev-shm`.

**Fix.** The mend of [programs-1006](programs-1006.md) was taken out.
