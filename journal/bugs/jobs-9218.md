# jobs-9218: a `--redo` that crossed another resume gave 0 and did nothing

It was 2 of 150 such pairs.

**Found by** an independent test of frames and retries.

**Cause.** The successor was made from one request, and the merged record then showed the other.

**Fix.** The copy of the record that has the successor decides whose request stands, so the other caller is refused.

**Cost.** None.

**Test.** `redo-that-crosses-another-resume-is-done-or-refused`.
