# operator-2302: a farm whose machines lacked the folder scratch had one coordinator

Found by an independent test of the mend of [core-1303](core-1303.md).

After that machine's crash no job ran, even once the others had their mount.

**Cause.** Seats went to nodes with a wrong scratch, but not to those that awaited theirs.

**Fix.** The charter asks `Member::is_meant_to_work`, as the queue does.

**Test.** `farm-outlives-the-one-machine-that-had-mounted-its-scratch`.

**Cost.** None.
