# chance-6600: a shot failed for the remains of a frame that it had killed

A script killed a frame and collected it. The frame's child lived on, and its node then died. The job gave 1, and said that a need was lost. 0.3.0 gave 0.

**Found by** a chance failure of `loss-that-no-script-waits-for-fails-the-job`, which paused the node while the killed frame's `sleep 0.1` was still there.

**Cause.** A process that its parent kills abandons its descendants ([night-1311](night-1311.md)). That left out the need's own command, so its children counted as a renderer behind a launcher.

**Fix.** The exception is gone. It costs nothing.

**Not mended.** By reading, a command that traps the signal and exits abandons nothing, nor does one that is killed by another process than its parent. The job then fails aloud.
A command that traps its parent's signal, and later dies of another, abandons its descendants too. Its script is given that death.

**Test.** `shot-that-has-killed-a-frame-survives-the-loss-of-its-remains`.
