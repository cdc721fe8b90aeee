# streams-11: one SIGTERM did not end `vp run` if its stdout was not being read

The signal ended the job, and the client then waited for its reader, or for a second signal that no tool sends.

**Found by** an independent review of version 0.2.0 (f0d7619).

Once an interrupted job has ended, the client waits 2 s for its reader, and then drops the rest, says so and does not exit 0. It says nothing if stderr has no
room either. `vp attach` no longer copies a detached job's last output in a blocking loop, where it took no signal.

Test: the case `one-sigterm-ends-a-client-whose-output-is-not-read`. Cost: after Ctrl-C, a reader that pauses for more than 2 s misses the end of the output.
