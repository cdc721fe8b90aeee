# guards-3705: Needs do not spread if their script holds a connection that they never use

Found by an independent test of the mend of [clients-3002](clients-3002.md), which brought it.

After `exec 3>/dev/tcp/...`, three needs ran in turn on one machine, with no notice. Before, they spread, and could write there too.

**Cause.** `stream_for` (src/native/move/capture_descriptors.cc:198) pins a need that has a socket on any descriptor above 2.

**Open.** The mend stays, since without it frames were missing with status 0.

**Test.** `needs-spread-though-their-script-reports-to-a-socket`.
