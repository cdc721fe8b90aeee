# programs-3601: frames with scratch below one folder in `/dev/shm` do not spread

Found by an independent test of the mends to real programs.

Frames that each use their own folder below `/dev/shm/render` all end up on one machine, with no notice.

**Cause.** A claim is for the top name (`ties/places.cc:79`), so every use below it goes to one machine.

**Test.** `frames-with-scratch-folders-below-one-in-dev-shm-spread`.

**Fix.** The mend of [programs-1006](programs-1006.md) was taken out.
