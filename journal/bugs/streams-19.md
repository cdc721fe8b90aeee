# streams-19: writes of over 64 KiB to a shared far file were torn

They were sent and made in separate pieces. To serve nobody else meanwhile would not do, since real programs at the home write through the kernel.

A write to a regular file now goes to its home as one request, and is made with one call.

Test: the case `large-appends-from-many-nodes-stay-whole`. Cost: a message may be 8 MiB long, and holds up others between those two nodes for as long as it
takes.

**Still open.** A write of more than 8 MiB is made in pieces of that size, and another writer's bytes may come between them.
The case `huge-append-to-a-far-file-stays-whole` shows it.

A user sees: another process's output can land in the middle of a single write of more than 8 MiB to a shared file that was opened on another node.
