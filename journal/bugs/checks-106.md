# checks-106: a case's fault could strike before the coordinators had spread over the machines

**How it showed.** `ctrl-c-returns-beside-a-busy-machine-without-tcp` failed once in about 60 runs: Ctrl-C did not return.

**Found by** a test that failed now and then.

**Cause.** The cases start all machines at once, and the first three nodes to join become the coordinators. A few seconds later their seats pass to etcd's machines.
In 48 starts, the seats were elsewhere 7 times when the fault struck. If the machine that loses its TCP has started first, it has all three, and none of them can reach etcd.
That is the loss of every coordinator, in which the farm waits by design. Staged so, the case failed each time that the seats were there, 5 of 12, and in the same way. The first failure left no log, so it is put down to this by that likeness.

**Fix.** `machines` returns only when each of etcd's three machines has a coordinator. Four cases that had a copy of that function use the library's. Staged as above, the case then passed 16 times of 16.

**Cost.** About one start in seven takes a few seconds longer. No case now meets a fault, by chance, in a farm's first seconds.
