# streams-72: a file's home held other nodes' writes without charging them

While a file server stalls, each write waits at the file's home. Sixty writes of 8 MiB made that daemon hold 535 MB, which no account knew of.

**Found by** [an independent attack on the fixes to streams](../readings/streams.md).

Such a write is now charged to its user until it is answered. While that user's share is full, further writes of over 4 KiB are told to wait, and are sent again when one ends. One is always taken.

Test: `FarWrites.WaitWhileTheirUserHasTooMuchAtTheHome` in `tests/streams`. Cost: a write that has waited crosses the network again.
