# security-13: programs that waited to start were charged to nobody

Each kept its own copy of its arguments and environment. That copy is now charged to the job until the agent has it, and a shell whose user is at the
limit cannot start another.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `programs-with-a-large-environment-kill-no-node`.
