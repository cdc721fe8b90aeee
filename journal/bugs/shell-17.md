# shell-17: `vp cluster up --cores 7` ignored its options when a node was down

The test for a changed plan left out places and room. With either, the command now refuses, as it does for its other options.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `cluster-up-does-not-ignore-its-options`.
