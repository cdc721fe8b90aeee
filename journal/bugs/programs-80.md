# programs-80: an interrupted transfer never timed out

A `write` or a `recv(MSG_WAITALL)` on a socket with a timeout hung for ever, if it had done a part and a blocked signal then came.

**Found by** [an independent attack on the later fixes for real programs](../readings/programs.md).

The agent takes such a call up again, and interrupts it at its deadline. The stop that followed saw a short result, and took it up once more, with a new deadline. The result of a resumed call is now final.

Test: `interrupted-transfer-still-times-out`. It costs one more stop for each resumed transfer.
