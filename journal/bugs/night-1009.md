# night-1009: a broken link cost a frame its checkpoint

Found by an independent test of the night's work. `VP_RESUME` was always 0 if a folder of `-i` had one, and nothing said why.

**Cause.** The folder had no stamp.

**Fix.** The link has a stamp, which changes if it is mended. Any other input without one brings a notice.

**Tests.** `checkpoint-is-resumed-though-an-input-folder-has-a-broken-link`.
