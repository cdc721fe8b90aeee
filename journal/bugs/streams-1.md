# streams-1: `vp run` dropped accepted output at a signal, and exited 0

Also core-2. The job had ended, a slow reader had yet to take its last output, and SIGTERM, SIGHUP or SIGINT made `vp run` throw that output away with status 0
and no message. Nothing asked at the end whether output was still queued.

**Found by** an independent review of version 0.2.0 (f0d7619).

Output that is queued when `vp run` or `vp attach` ends is now a notice, and status 0 becomes 1. The class of the bug was that each notice had to remember to
forbid success. Now a notice forbids it unless it says that it is harmless, which only one may that explains a status or a failed call. So the loss of an agent
now fails the job too.

Tests: the cases `terminated-client-does-not-drop-output-with-status-0` and `output-cut-short-by-sigterm-is-not-success`. Cost: a job whose agent was killed
does not exit 0, even if nothing was harmed.
