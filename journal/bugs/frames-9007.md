# frames-9007: a frame that was killed during its move escaped the wait for its writes

A machine's mount stalled, it was drained or its frame was parked, and the frame was killed. The next attempt began at once, and the old bytes landed on its picture. A queued or resumed job got past the same guard.

**Found by** an independent test of earlier reports.

**Cause.** The wait was begun by a hook that is called once, when a program is frozen or ends. Only a new submission asked about other jobs' writes.

**Fix.** `ProgramHooks::ending` is called at every real program's death. One that SIGPIPE ends is awaited if it cannot end. Every attempt begins through one gate.

**Tests.** `drain-of-a-machine-whose-mount-stalls-does-not-spoil-the-next-attempts-picture`, `shot-that-is-killed-while-a-rush-job-parks-it-on-a-stalled-mount-does-not-spoil-its-resumed-picture`, `job-that-comes-after-a-killed-one-keeps-its-picture-when-a-stalled-mount-wakes`, `other-job-that-is-resumed-in-a-killed-ones-directory-keeps-its-picture`.
