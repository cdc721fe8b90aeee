# clients-6102: a resume empties a side file that a frame opened by its real name

Found by an independent test of the clients.

If a `need -o` resolves `/dev/fd/3` to its file's name and writes there, `vp resume` skips the frame, empties the file and gives 0.

**Cause.** `readlink` of a proxy gives the file's path with no call on its stream, so `account_for_side_stream` (`src/streams/holder/calls.cc:68`) notes no use (by reading).

**Fix.** A written file has no proxy now. It is looked at once, when the need ends, by [the rules for descriptors](../frames.md#descriptors).

**Test.** `side-output-that-is-opened-by-its-real-name-survives-a-resume`.
