# programs-170: a move emptied what lay behind a guard page in a closed view of a removed library

The fix of [programs-165](programs-165.md) finds where the file ends under a view without rights, by a search for the first page that cannot be read. A guard page (`MADV_GUARD_INSTALL`) cannot be read either, so the search could stop there. The move succeeded, and the rest of the view, with what the program had written, became zeros.

**Found by** [an independent attack on the mends of programs-165 and programs-166](../readings/mends-of-mends.md).

Now the page at which the search stops is looked up in the page map. If it is a guard, the whole view is to be copied, which fails, so the program stays, as it did before that fix. The test is `closed-view-of-a-removed-library-keeps-what-lies-beyond-a-guard`. It shows nothing on a kernel older than 6.15, which has no guards in files' mappings.

It costs one read of the page map for each such view. A page that cannot be read because its disk fails would still be taken for the file's end; that was not staged.
