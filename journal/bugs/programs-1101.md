# programs-1101: one read does not take all that an ended child has left

**Open.** Found by reading, while [programs-1001](programs-1001.md) was mended.

On Linux a child that has ended has left at most 64 KiB, so one large read, or one `FIONREAD`, covers it all. A far child may end with a few MiB unread, of which one call sees only the kernel's part.
It takes a child that writes more than its pipe holds. Likewise, by reading only: bytes become owed at a status, a signal or a start, and not at a line or an end of file on another pipe.

The cure is for a far writer to block where Linux's would. That needs credit that is never more than the kernel's room, and a pump that is never ahead of it. It was not built.
The case is `one-read-takes-all-that-an-ended-child-left`.
