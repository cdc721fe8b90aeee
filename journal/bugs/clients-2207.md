# clients-2207: a later attempt's `$PWD` named another folder than its own

A job was submitted in a link, which was then turned. Its next attempt ran in the old folder while `$PWD` led to the new, and gave 0.

**Found by** an independent test of the clients.

**Cause.** A job's first shell takes its client's word that the two paths are one folder.

**Fix.** In a later attempt it looks, and if they differ `$PWD` is the path without links.

**Test.** `resumed-job-has-one-directory`.

**Cost.** `PWD` is part of a frame's environment, so such an attempt skips no frame.
