# core-304: a stopping daemon gave a locked file 5 s, and not `stop_timeout`

After SIGTERM a daemon left as soon as its drain had named a stream as stuck. A script elsewhere that needed its locked file for 10 s more got `EIO`.

**Found by** an independent test of the operator's tools.

The daemon now stays while it is the home of any stream, as it does while it has any process. The case is `stopped-daemon-waits-its-stop-timeout-for-a-locked-file`. Such a stop can take 30 s where it took 5.
