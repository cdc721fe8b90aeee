# files-230: frames that fill one mapped file overwrite each other's rows

Four frames each wrote every fourth row of a picture, as `numpy.memmap` does. Each machine wrote back whole pages, and a quarter of the picture was left.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Still open.** The contract makes shared paths as on NFS, but it is vproc that puts the frames on several machines. A mapping is claimed only if the file is also locked ([files-21](files-21.md)).
To claim every writable mapping would gather on one machine, or fail, all the programs that map a cache in a shared home folder, and those that write whole pages of their own, which are right today.
The mapping does not show which pages will be written. No fix was built. The case is `frames-fill-one-mapped-picture`.

A user sees: frames on several machines that each fill a part of one file on NFS through a shared mapping, with no lock, overwrite each other's parts where those share a page, with status 0.
