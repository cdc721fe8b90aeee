# programs-165: a program did not move once a library with gaps had been replaced

Older linkers lay a library's segments 2 MiB apart, and the loader maps the gap with no rights, far beyond the file's end. A move of a program whose library had been removed tried to read those pages, and failed with "its memory could not be copied". It did so before the fix of [programs-72](programs-72.md) too.

**Found by** [an independent attack on the mends that followed c1bb838](../readings/mends-of-mends.md).

Now such a view is read only as far as its file goes. The test is `program-whose-sparse-library-was-upgraded-moves`.

Cost: a program that later gives itself the right to read such a gap finds zeros beyond the old file's end, and not `SIGBUS`.
