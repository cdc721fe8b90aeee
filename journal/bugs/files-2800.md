# files-2800: removed work files that had been mapped kept their room

Found by an independent test of the mend of [files-1314](files-1314.md), which had caused it.

**Cause.** The agent held a descriptor of each file that was mapped for writing on its machine's own disk, for up to 2 s after its unmapping.

**Fix.** It holds none for such a file.

**Test.** `removed-work-files-that-were-mapped-give-their-room-back`.
