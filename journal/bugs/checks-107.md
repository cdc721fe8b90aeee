# checks-107: a frame that was not to move could go home

`frames-use-what-a-third-user-has-on-every-machine` failed once on a loaded machine: the frame on the second machine did not find that machine's file.

**Found by** a test that failed now and then.

**Cause.** Only the other frame's `need` kept it from going home. If that one ended first, home had room. The shell went there for its local name, as it should, and home has no such file. A second's sleep in the far frame gave the same failure.

**Fix.** The frame at home lives until the other has done its work. With the same sleep, the case passes.
