# core-10: Ctrl-Z and `fg` made a bash script's `wait` return 147 for frames that still ran

A parent was continued while its table still said that a child had stopped. Now the SIGSTOP that a job's own client sends for Ctrl-Z is a *suspension*: the core tells no parent of it, nor of its end. A later stop of that process alone is reported as usual.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `bash-script-keeps-waiting-through-ctrl-z`. A process's record has one more flag. A parent that somebody continues alone during a Ctrl-Z does not hear that its children are stopped; on Linux that key would not have stopped another group's.

The first attempt hid every SIGSTOP that came from outside for a whole job. The simulator found a parent that was continued alone, and waited for ever for its child's stop. So `vp kill -s STOP --job` is still reported.
