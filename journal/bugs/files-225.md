# files-225: hard links that a frame leaves in /tmp become separate files

Its parent wrote to one name, and did not find that by the other.

**Found by** an independent test of the differences from Linux that the documents admitted.

**Cause.** Each name is copied by itself.

**An attempt** made each later name a link to the first copy, and the case passed. But a file with two names is never replaced, so a shot that renames a new link onto `latest` failed on its second run.
We took it out again. `shot-that-leaves-hard-links-can-be-run-again` guards against it.

**Still open.** A copy would have to say whether its name was renamed onto or truncated, since only the second must spare a file with other names. The case is `hard-links-that-a-frame-leaves-stay-one-file`.

A user sees: hard links that a frame leaves in `/tmp` reach its parent on another machine as separate files, with status 0.
