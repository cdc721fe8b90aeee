# security-301: `vp cluster ticket /dev/stdout` replaced that link

It printed nothing and gave 0. As root it would have put a ticket in place of the machine's `/dev/stdout`.

**Found by** an independent test of the operator's tools.

A name that is not a regular file is now refused. To write through it was rejected, since another user's FIFO or link would then get the ticket. The case is `ticket-can-be-written-to-standard-output`.
