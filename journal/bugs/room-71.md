# room-71: needs that were deadlocked at a FIFO gave no reason

A frame held the only room and waited at a FIFO for a queued one, and `vp jobs` gave no reason. Only standard pipes were matched, and only those of the first 64 queued processes.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

If a job has work queued, `vp jobs` now also names a holder that has used no processor for 5 s, unless one of its processes is running or is `sleep`. It says "if it waits for a queued process", since it cannot see what for.

The case is `needs-that-meet-at-a-fifo-say-what-they-wait-for`. A holder that waits so long for something else, such as a server, is named too. One that polls is not.
