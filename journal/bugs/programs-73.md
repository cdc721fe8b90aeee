# programs-73: FIONREAD gave 1 for any amount of input

A pipe's home, or the client, said only whether a read would wait. While input was lent to another node, the answer was 0.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

There is now a request for the count. A home adds what it holds to what the kernel's pipe holds, and a client asks its device. The request may wait for a loan to end, but never for a writer. The next read may give fewer bytes than were counted, if a shell has read ahead in a kernel's pipe.

Tests: `program-can-count-the-bytes-in-the-jobs-input` and `program-can-count-the-bytes-in-a-far-pipe`. The request is new between nodes, between a daemon and its agent, and between a daemon and a client.
