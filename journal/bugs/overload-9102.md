# overload-9102: a flood of output through a slow link got nodes removed

**Found by** an independent test of the system under load.

**How it showed.** With 27 nodes printing to a machine with 10 Mbit/s, output fell to 2% of the link, and that machine's nodes were declared dead.

**Cause.** The client gave 4 MiB of credit whatever drained. Links sent probes of 60 KiB by several ways, and resent a whole window when one passed the data.

**Fix.** Credit is what arrived in the last half second. Probes have at most 9 KiB, and resends that may be needless have a ration.

**Cost.** A job's output begins with 256 KiB of credit, which doubles with each round trip. That was not timed.

**Test.** `flood-of-output-through-a-slow-link-kills-no-node`; `PiecesThatProbesMayOnlyHaveOvertakenAreResentByTheRation`.
