# night-3404: outputs are stamped on a machine that lacks their mount

Found by an independent test of the mend of [clients-2201](clients-2201.md), which has caused it. **Open.**

An evicted frame begins afresh if its script's machine lacks the mount of its `-o`.

**Cause.** What an attempt leaves is stamped beside its `need` (`shell/retrier.cc:81`), where the file is missing. The next attempt compares that with what its own machine sees.

**Why that mend stays.** A wrong picture is worse than lost time. A fix must take the stamps on the attempt's node.

**Test.** `frame-resumes-on-a-mount-that-its-scripts-machine-lacks`.
