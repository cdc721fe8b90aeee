# core-201: a command gave 75 if a node joined just as it connected

The fix of [core-302](core-302.md) caused it, or rather made it common. A fresh ticket that came with the welcome made the client miss that welcome, and give up after 10 s: 11 of 5,461 commands, while a node kept restarting.

**Found by** an independent attack on the fixes to clients and retries.

A node now keeps the latest such frame until the client's first request. The case is `slow-client-is-welcomed-while-a-node-joins`.
