# files-9: a later write was undone by an earlier one

A frame wrote `/tmp/status`, and the script wrote it later. The frame's text won if it came by way of another parent, or was delayed by the network.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** A copy was born anew at each hop, and its age left out the time in flight.

**Fix.** The heir's clock is read before the survey, and each copy carries the earliest time, by that clock, at which its original can have been made. A bond
carries the age that a copy already had when it arrived.

**Shown by** `later-write-is-not-undone-by-an-earlier-frame`, `later-write-is-not-undone-by-a-delayed-copy`.

**Cost.** One more round trip for each child that leaves something.
