# streams-19: writes of over 64 KiB to a shared far file were torn

They were sent and made in separate pieces. To serve nobody else meanwhile would not do, since real programs at the home write through the kernel.

**Found by** an independent review of version 0.2.0 (f0d7619).

A write to a regular file now goes to its home as one request, and is made with one call. What is beyond its first 8 MiB is sent ahead in pieces, which the job's agent there sets aside.
If the home has moved or died meanwhile, the rest is missing, nothing is written, and the writer begins again. The first piece comes last, because it is what an heir looks for in the file.

Tests: the cases `large-appends-from-many-nodes-stay-whole`, `huge-append-to-a-far-file-stays-whole` and `huge-append-of-a-shell-stays-whole`.

Cost: a message may be 8 MiB long, and holds up others between those two nodes for as long as it takes. The agent at the home holds the whole write. A rest whose writer has gone is freed when the file is closed, or by the next long write a minute later.
