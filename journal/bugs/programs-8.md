# programs-8: placement and moves gave back what a program had given up (also security-10)

A program that had restricted itself with Landlock ran unrestricted after a placement or a move, and one in a host-name namespace of its own renamed the machine. Only a short list of things was compared.

**Found by** an independent review of version 0.2.0 (f0d7619).

Every namespace is now compared, with those made for children, and so are the supplementary groups and all sets of capabilities. `/proc` does not show Landlock, so `landlock_restrict_self` is trapped, and leaves a mark that children inherit. It refuses moves, placement, and the change into a managed shell. So do `PR_SET_MDWE` and the secure bits.

Tests: `landlock-restriction-survives-placement`, `moved-program-stays-in-its-landlock-sandbox`, `private-host-name-survives-placement` and `placement-gives-back-no-group-and-drops-no-setting`. Such programs stay where they are.
