# security-19: a client's answers could make a job unkillable, or fill the daemon

The gateway counted a client's answers without looking at their tokens, and passed on all of them.

**Found by** an independent review of version 0.2.0 (f0d7619).

It now keeps the requests that are unanswered, in order, and drops whatever does not answer the oldest, and any word to try again that nobody is waiting for. An
answer that is longer than any request could ask for ends the connection. Only a true answer shows that the client is not silent, and one that refuses a stretch
of output for ever counts as absent. So SIGKILL passes a client that misbehaves, as it does a stopped one.

Tests: the cases `client-that-answers-wrongly-makes-no-unkillable-job` and `client-that-floods-its-job-with-input-kills-no-node`. It cost nothing.
