# files-451: a frame hung in SQLite because another machine's mount had stalled

Its script had used the database on that machine, and closed it long before.

**Found by** an independent attempt to break the fix of [files-223](files-223.md), which caused it.

**Cause.** An idle claim for a range stayed until it was recalled, and the recall's test waited for the stalled mount.

**Fix.** Claims for ranges are tested once a second, like those for databases, and given up if idle. Such a test takes no lock. A recall that comes during a test believes "held" only from a later one.

**Test.** `database-is-free-though-its-jobs-idle-mount-has-stalled`.

**Cost.** A machine opens such a file once a second for each range that is locked there, and a range that has been idle for a second must be asked for again.
