# security-22: one process that kept connecting held up other clients

Each greeting cost a walk of up to 64 ancestors in `/proc`, to tell whether the caller is in a job.

**Found by** an independent review of version 0.2.0 (f0d7619).

A node now looks at 4,000 ancestors a second for each user. Beyond that it cannot tell, so that user's callers that have given up new privileges get
no ticket in that second, and cannot turn to another machine if their node fails.

With only that, the flood came faster, and its dismissed connections filled the node's table of clients. So a user who is 64 over the limit on
connections is now refused at the greeting.

Test: `flood-of-local-connections-holds-up-no-other-client`.
