# operator-2303: a farm that gave up its scratch took no work if an old machine was gone

Found by an independent test of the mend of [core-1302](core-1302.md), which had caused it.

**Cause.** One absent machine with a scratch kept any number without one from working.

**Fix.** They work once they outnumber the absent.

**Test.** `farm-with-a-retired-machine-may-give-up-its-scratch`.

**Cost.** None. A farm that has retired half its machines or more must still keep a scratch.
