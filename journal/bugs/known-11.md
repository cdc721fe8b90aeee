# known-11: a removal in local_places holds on one machine

It was a known limit, and an independent test of 0.3.0 gave it a case.

**Cause.** Only making or changing a name ties a process, and only while that name exists.

**What failed.** [A mend](../paths/removal-ties-to-its-folder.patch) tied a process to the folder from which it had removed a name older than the job. It was taken out, since it was worse than the bug.
A script that cleared an old file lost the farm ([files-1301](files-1301.md)), and frames that did so on two machines failed their job ([files-1302](files-1302.md)).
A file's age was also a guess, wrong in both directions ([files-1316](files-1316.md), [files-2100](files-2100.md)).

**What a mend needs.** A removal must cost nothing until a process looks at that name on another machine. So it would have to travel with the process and its heirs without tying them, and every look in a local place would have to consult it, in `vsh` too.
Even then `rm -f` looks first, so frames that each clear their own disk would be gathered on one machine.

**Fix.** [A local place is always the submitting machine's](../local-places.md), so the removal is made there.

**Test.** `file-that-a-frame-removes-from-a-local-place-is-gone`.
