# promises-5300: on a busy farm, a write can still succeed after `wait` has returned the pipe's last reader

Found by an independent test of the last fixes, with the promise check. It breaks P113, and needs no fault. It is another form of [promises-12](promises-12.md).

**How it showed.** The reader was a `vsh` that moved to another machine and executed `head`. Its parent collected it, and the parent's next write succeeded.
That happened once in 844 under seed 530013, and once in 3,168 under seed 530015, which had no faults. 0.3.0 does it too.

**Cause.** Not found.

**Open.** `write-fails-once-a-far-program-that-read-is-collected` failed one run in five. The check's client `late_writes`, named 30 times in `--only`, shows it too.
