# keeper-9301: a resumed job's picture is spoilt by its killed kept frame

**Found by** an independent test of kept frames. A job was killed while its kept frame's mount was stalled. `vp resume` was not held back and gave 0, and the old bytes then landed on the finished picture.

**Cause.** The wait for a killed job's writes asked only the job's agent, and a kept frame has none.

**Fix.** `Keepers::flush` makes that wait, and a need's own, last until each killed keeper of the job has flushed. The next attempt waits as long as the mount stalls.

**What is left,** by reading: if the keeper itself is killed, its watch dies with it, and nothing waits for what the frame had not sent.

**Tests.** `killed-kept-frame-does-not-spoil-the-picture-of-its-resumed-job`.
