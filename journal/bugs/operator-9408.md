# operator-9408: a drain's reason and tags went with a node's number

A forgotten machine came back and took its number from a newer one, with that one's reason for being closed. The machine with the bad fan took work.

**Found by** an independent test of the operator's tools.

**Cause.** Both were kept in the number's record.

**Fix.** When another machine takes a number, the charter keeps them under the former machine's name, until that joins under any number.

**Cost.** A new field in the charter, for 64 machines at most.

**Test.** `closed-machine-stays-closed-when-a-forgotten-one-returns`, `Numbers.AReasonAndTagsStayWithTheirMachineWhenAnotherTakesItsNumber`.
