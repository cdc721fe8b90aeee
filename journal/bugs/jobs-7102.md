# jobs-7102: the history counted shared pages for each process

A frame of eight forked workers that succeeded within 400 MiB had a `peak_memory` of several times that.

**Cause.** The peak was the sum of the resident sizes.

**Fix.** It is the greater of any one program's resident size, and of what the memory watch finds by weighing them all. A need is weighed for this only if no one program has fifteen sixteenths of the sum, and again when that sum has grown by a sixteenth, or after 10 s.

**Cost.** A weighing walks page tables, on a worker thread. Pages of files that several programs map count only for the largest.

**Test.** `peak-memory-counts-a-shared-scene-once`.
