# clients-900: Ctrl-C is late if a workstation's node has just fallen silent

Workers on healthy machines stop 1.7 to 1.8 s after a Ctrl-C on a workstation whose own node fell silent at that moment. The target is 1 s.

**Found by** [a measurement on separate machines](../readings/mended-bugs-of-wrong-answers.md#ctrl-c-beside-silent-machines).

**Still open.** The case is `workers-stop-within-1-s-though-the-workstations-node-is-silent`.
