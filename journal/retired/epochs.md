# Tests that changed with epochs

| Test | Change | Why |
|---|---|---|
| `lost/frame-spares-its-folders-successor-on-a-mount-that-counts-inodes` | Replaced by `lost/mount-that-counts-inodes-is-refused` | Its job can no longer start on that mount. The new case tries five ways in, and still requires that the file is spared |
| The cases' machines, and the rig | Declare FUSE `refreshable`, and the cases overlays `exact` | Such mounts are otherwise refused |
| `test_blocked_signals_are_read_and_discarded_as_on_linux` | Reads into two whole buffers where the kernel refuses a split one | It failed on Linux 6.1 without vproc |
| `test_the_descriptors_of_an_event_loop_travel` | Before Linux 6.5 it uses no semaphore, and another test requires that one is refused | Such a kernel does not tell an eventfd's kind |
| Five tests of `StalledMount` in `tests/native/test_agent.py` | Are now `StalledExactMount`, on a mount that is declared `exact`, with the same assertions | Each uses a signal or a line of input to send a program into a call that stalls. On a cached mount that news now waits for the refresh. Two new tests hold that such a wait delays neither other programs nor Ctrl-C, and loses no signal. Three of the five found that a mapped file was looked up even on an exact mount, which is mended |
