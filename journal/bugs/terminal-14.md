# terminal-14: a read-only folder came home writable

Mode 555 became 755.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** A folder was made with all its owner's rights, so that it could be filled, and kept them.

**Fix.** They are taken away again once everything has been carried.

**Shown by** `read-only-folder-comes-home-read-only`.

**Cost.** One more message for each such folder.
