# night-1104: a next attempt could hang if most machines had another renderer

The submitting machine had gone, and a wrapper ran the renderer. The job neither ended nor said what it waited for.

**Found by** a full run of the cases. It then showed in 3 runs of 12.

**Cause.** A need that found another renderer waited, in its room, for room on the machine that stood in for the model. That one only remembered the model's renderer, and was outdated itself. Several jobs' needs so filled each other's stand-ins.

**Fix.** A stand-in says whether it is itself like what it remembers. If not, the need tries other machines, each once, and fails aloud after eight.

**Cost.** A field in a message and in a tenancy.

**Test.** `next-attempt-is-held-to-the-renderer-behind-its-wrapper`, which failed in about one run of four.
