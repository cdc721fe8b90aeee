# files-1: a moved program arrived without its memory

A script that was moved or drained while its frames ended went on with zeroed memory, and died of SIGSEGV or spun. The move had reported success.

**Found by** an independent review of version 0.2.0 (f0d7619).

A freeze that is given up does not end its `Departure`, which must put the threads back. That one went on to make a `PageSender`, stamped with the number of the next freeze. The next `Departure` took any sender for a copy made ahead, and sent no pages.

A `Departure` now keeps the number of its own freeze, and makes no sender once that is over. A copy counts as made ahead only if the daemon says that it is copying. The destination checks too: the image says whether its memory came ahead, and is refused if the copy was started the other way, and chunks are numbered, so that a gap is refused.

Tests: `moved-script-keeps-its-memory-while-frames-leave-files` and `drained-script-keeps-its-memory-while-frames-leave-files`. The destination's checks have no test of their own. The format of a real program's image is now 7.
