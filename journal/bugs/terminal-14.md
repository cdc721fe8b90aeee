# terminal-14: a read-only folder came home writable

Mode 555 became 755.

**Cause.** A folder was made with all its owner's rights, so that it could be filled, and kept them.

**Fix.** They are taken away again once everything has been carried.

**Shown by** `read-only-folder-comes-home-read-only`.

**Cost.** One more message for each such folder.
