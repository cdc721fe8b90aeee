# core-120: a killed process lived on while it waited for a subreaper on a silent node

After a change of group a process renews its deposits ([core-62](core-62.md)), and its exit waited for the answers before it did anything. So SIGKILL left a real program running, with its
descriptors open, until a silent subreaper's node had its verdict.

**Found by** [a second reading of the fixes to subreapers](../readings/core.md).

The process now ends at once, and only the report of its exit waits. That must wait: its last deposit may not overtake the earlier one, and no parent may collect a status that a subreaper could collect too.

The scenario is `killed-while-entrusting`. It costs nothing.
