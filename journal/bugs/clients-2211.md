# clients-2211: a shot whose folder had been restored could not be resumed

After the folder was removed and made again, `vp resume` gave a job that ended with 2, and said nothing.

**Found by** an independent test of the clients.

**Cause.** The stored request names the folder by its inode too, so another at that path was refused.

**Fix.** From `vp resume` on, the first shell takes the folder at that path if the old one is gone. An automatic attempt is still held to the old one.

**Test.** `shot-is-resumed-after-its-folder-is-restored`.

**Rejected.** To go by the path alone would fail a job whose folder had only been renamed.
