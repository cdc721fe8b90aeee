# clients-9820: vp status counts a frame as done after its picture has been removed

Found by a review of the known limits. **Open.**

**How it shows.** A picture is removed after its frame has ended. `vp status` gives 0 with that frame `done`. `vp resume` does render it again.

**Cause.** `vp status` reads records, and no pictures.

**Why it is not mended.** No fix has been tried. The reader may have no right to the pictures, or no mount of them, and could then not tell a removed one from one that it cannot see. The history has only the first `-o`. Scripts also remove a step's output on purpose, once the next has used it. A right answer needs the receipts' own check, run on a worker as the job's user.

**Test.** `status-counts-no-frame-as-done-whose-picture-is-gone`.
