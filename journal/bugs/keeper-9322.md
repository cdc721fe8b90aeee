# keeper-9322: a kept frame whose renderer was killed from its machine is done

**Found by** reading, when other frames had been given this guard. Somebody on the machine, or the kernel for want of memory, killed the renderer. Its wrapper gave 0, and half a picture got a receipt.

**Cause.** The daemon knew only of the signals that it had passed on.

**Fix.** The watch tells of each fatal signal whose sender has no PID in the frame, and of each death by SIGKILL in a frame that has never sent that. It costs a trap when the frame does.

**What is left,** by reading: a frame that has used SIGKILL itself, one in a PID namespace of its own, and any on a single machine, where nothing traces it. A real kill for memory was not tried.

**Test.** `kept-frame-whose-renderer-is-killed-from-its-machine-is-not-done`.
