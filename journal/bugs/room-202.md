# room-202: `vp migrate` said that a need's script had stayed, though it had moved and died

The script landed, and its destination failed while the renderer was being copied. `vp migrate` gave 75, and the script's parent saw 137.

**Found by** an independent test of room and retries.

The asker was given a later process's error, whatever had become of the one that it had named. If that one has left, a failure is now told only once it has been sent back. If its destination dies first, or it is not back in 10 s, the answer is that it has moved.
The case is `move-of-a-need-that-may-be-retried-left-its-script-alive`. Such a refusal comes later, by the time of the way back.
