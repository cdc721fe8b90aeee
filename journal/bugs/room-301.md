# room-301: a drain scattered a stopped shot's queued frames

After a drain of a stopped shot, the failure of a node other than the script's killed 16 of 60 frames that had never begun.

**Found by** an independent test of room and retries.

A drain may send a queued process anywhere, and it then follows its parent. It did that only when it ran, and a stopped one never does. It now follows whenever it is woken, stopped or not, and so does `need --retry`.
The case is `stopped-queue-stays-beside-its-parent-through-a-drain`.
