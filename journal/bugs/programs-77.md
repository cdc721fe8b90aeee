# programs-77: SIGSTOP for a program's real PID is dropped

**Still open.** The documents gave this as a difference, but it is not what Linux does. Only the core may stop a process. If the agent passed this signal on, the SIGCONT that follows would not be seen, since a traced thread that is stopped takes no signal. No fix was built. `sigstop-for-a-real-pid-stops-its-program` shows it.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

A user sees: SIGSTOP that is sent to a program's real PID, from outside its job, does not stop it; `vp kill -s STOP` does.
