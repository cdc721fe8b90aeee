# files-230: frames that fill one mapped file overwrite each other's rows

Four frames each wrote every fourth row of a picture, as `numpy.memmap` does. Each machine wrote back whole pages, and a quarter of the picture was left.

**Found by** an independent test of the differences from Linux that the documents admitted.

**A partial fix.** A program that maps a shared file for writing, with no lock, first goes to the machine where its job has mapped that file, which the job's registrar names.
That is done only for a file that has been written since the job began, and that is in no hidden folder. Otherwise all the programs that map a cache in a home folder would gather on one machine, and so would those that map an input for writing, as `numpy.memmap` does by default.
The tests are `frames-fill-one-mapped-picture` and `frames-that-map-an-input-for-writing-spread`.

**Cost.** Such frames do not spread, even if each writes whole pages of its own. The first such mapping of a file on a node asks the registrar, and waits for a settled view.

**Left open at first** for a program that cannot go, such as one under `need`, for which `vp run` prints a warning, and for an older or a hidden file. The mapping does not show which pages will be written,
so a refusal would fail the frames that write whole pages of their own, which are right today. To make them take turns would hang those that wait for each other. The case is `frames-that-cannot-move-fill-one-mapped-picture`.

A user saw: frames on several machines that each fill a part of one file on NFS through a shared mapping, with no lock, overwrite each other's parts where those share a page, with status 0, if they cannot move, as under `need`, or the file is hidden or older than the job.

**Ended: mended under `need`, and otherwise refused aloud.** A need waits for room on the machine that has the mapping. Any other second mapper goes on, and the job fails if the file has changed by the time that it ends (`ties/twice_mapped.h`). That covers older and hidden files too.

**Open.** Frames that cannot move, and fill one file through shared mappings on several machines, overwrite each other's parts, and the job fails.
The case `mapped-picture-has-every-row-of-frames-that-cannot-move` asks for the right result, and is expected to fail.
