# overload-9112: a crash of over an eighth of an overloaded farm is reported after 30 s

**Found by** design.

**How it showed.** In the simulator, half of a farm whose nodes were late took 30 s to be declared dead.

**Cause.** It cannot be told from an overload in which they have only fallen silent, and a verdict cannot be undone. See [the brakes](../brakes.md).

**Open.** It is sooner if the others become calm.

**Test.** `ACrashOfHalfIsReportedAtOnceIfTheRestAreCalmAndOtherwiseAfterHalfAMinute` holds it to 32 s.
