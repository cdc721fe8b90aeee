# guards-3704: Under Node.js, the needs of a script that has done `exec 3>&1` do not spread

Found by an independent test of the mend of [clients-3002](clients-3002.md), which brought it.

Three needs ran in turn on one machine, with no notice.

**Cause.** `stream_for` (src/native/move/capture_descriptors.cc:198) pins a need that has a socket on any descriptor above 2. That includes a copy of its stdout.

**Mended:** a socket that a standard descriptor shares keeps no need at home.

**Test.** `needs-spread-though-a-script-of-node-js-has-copied-its-stdout`.
