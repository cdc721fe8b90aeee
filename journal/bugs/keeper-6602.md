# keeper-6602: a cut that catches a write to a kept frame's log costs the frame

**Mended.**

**Cause.** The job's agent on the frame's machine wrote its `--log`. A write that a cut has caught is the dead node's, and must be discarded. A discard fails every request of the machine's, so a frame that was reading or had unsent bytes was killed first.

**Fix.** All appends to a shared log are made by the first node that opened it. The need now opens the log when its attempt has room, and before the attempt does. So the frame's machine makes no append, and a cut leaves it owing nothing for the log.
If the need's node dies, the frame's takes the log over, as for any file. The rule of writing only just after a renewal is gone.

**Not chosen.** The frame's side could write the log, and its bytes be held until it is claimed. They would land on whatever another machine had appended meanwhile, so the log would have to be kept from all others, and two frames could no longer share one.

**What is left.** The frame's machine still makes the appends if the script is there too, if the script has been drained, or if a program there had that log first. The manual says so.
All of a shot's logs go through its script's machine, as with `>>` outside the need. The keeper reads up to 32 KiB at a time, so a slow log is written in larger pieces. We have not measured that with thousands of frames.

**Tests.** `kept-frame-whose-log-is-caught-by-a-cut-goes-on`, and both nights of Blender, whose logs are on the file server.
