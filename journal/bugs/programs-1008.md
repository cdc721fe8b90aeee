# programs-1008: under `need`, `/dev/fd/N` of a memfd gave `ENOENT`

**Found by** an independent test of real programs.

The memfd had become a stream on another node, with no path by which it could be opened anew. A move would have been refused, and now the need stays too: see [programs-1003](programs-1003.md).
One that asks for another kind of node fails the job, with the reason: see [programs-2101](programs-2101.md). The case is `need-can-open-an-inherited-memfd-by-its-path`.
