# programs-1009: a far pipe was full at 40 kB of short lines

A parent waited for children that printed 56 kB each, and hung.

**Found by** an independent test of real programs.

Many small writes reach the home as one piece, and the kernel adds a write to the last page only if all of it fits. So pieces of 2,250 bytes took a page each.
To cut a piece would show a reader a torn write, and to keep the rest in the daemon would make one read come out short. So a pipe that runs out of pages before bytes gets twice the pages,
and the agent keeps it to its capacity in bytes. It gives them back when it next finds them unused.

The cases are `far-pipe-holds-as-many-short-lines-as-on-linux` and `far-pipes-give-what-the-kernels-do`.

**Cost.** Meanwhile `F_GETPIPE_SZ` shows the doubled size, and the agent polls for room, after 1 ms at first and 50 ms at most. Linux refuses the pages to a user other than root beyond `pipe-max-size` or that user's quota,
and such a pipe may still fill at half its size.
