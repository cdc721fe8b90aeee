# files-1103: on real NFS, a mapped page stayed stale beside a writer

Found by `seeded-changes` in `tests/debian`, with each of its four seeds. The imitation passed them all.

Reads gave old bytes or zeros, and a later write sent the old page back over another machine's changes.

**Cause.** While a machine has a file open for writing, NFS keeps its pages, so vproc drops them with `POSIX_FADV_DONTNEED` ([files-700](files-700.md)). That passes over any page that some process has mapped.

**Fix.** A direct read of one byte comes first, before which NFS unmaps the whole file. Files that are only mapped now have their pages dropped too.
A record lock would make NFS drop them in one step, but would get in the way of programs' own locks. So a thread that touches a page between the two steps may keep it, as one that polls does.

**Test.** That seeded test, in the guest.

**Cost.** An open and a `READ` for each version of a file that a user's jobs use on a node. `requests` stays within its limits.
