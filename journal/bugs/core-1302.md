# core-1302: a machine with the wrong scratch took the work during the sound one's restart

Found by an independent test of the fix for [operator-1001](operator-1001.md), which caused it.

**Cause.** Only live members were compared, and a tie went to whoever had the work.

**Fix.** Nodes that are down count too. If they had worked only with another scratch, it takes two machines to replace that, and one with no `scratch` never does.
To count each such node was rejected, since a farm's retired machines would then outvote it for good.

**Tests.** `farms-tmp-outlasts-a-restart-beside-a-machine-with-another` and `sound-machine-takes-work-again-beside-one-with-no-scratch`.

**Cost.** A farm that has shrunk to one machine takes no work if its scratch is then replaced, until a second joins.
