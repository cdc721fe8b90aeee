# What the coordinators' memory held

**The problem.** In three soaks the coordinators grew from about 2.5 MiB to 9.5, and failed `nothing_leaks`. We had guessed at a high-water mark,
[trimmed the heap](trimming.md) after any burst, seen no change, and concluded that something live must hold it. The guess was right, and the conclusion wrong.

## Looking

A soak cut to three minutes (650 jobs) fails in the same way. We ran it twice, on a shared machine: once with glibc's counters, and once under jemalloc's heap profiler.

| MiB | A coordinator | Another node |
|---|---|---|
| Resident, when the check measures | 6.2 | 2.8 |
| Resident 10 s later, after a trim | 3.6 | 2.0 |
| Resident after one more `vp jobs` | 5.0 | 2.1 |
| Allocated and in use | 1.5 | 0.7 |

So nothing leaked. The trim worked, but it waits for five quiet seconds, and the check measures straight after a `vp jobs`. Two things made up the rest:

- **Copies of all the records at once.** A load in each view held the HTTP body several times, its JSON tree twice, and then the decoded values. A listing held them as records, as a message and as
  packets, and the node that asked had three replies. Each copy was freed at once, but glibc's heap stays as large as it has been.
- **Two live copies of each record,** what we know and what the store has, though they nearly always agree. The commands alone were 42% of the live heap.

## The choice

Trimming after every load and listing would have passed the check, and left the peak, and a walk of a busy node's heap, on the path of every verdict. We did not build it.

Records now travel **100 at a time:** from etcd, with every page as of the first one's revision, and to the client, which asks for each page and sorts.
A load tells the other coordinators only what was news to it, where it used to send them everything. The shelf has a second copy only while the store is behind.

| Growth in MiB over 1,000 jobs, three views and a listing through each node | Coordinators | Others |
|---|---|---|
| Before | 7.3 to 7.4 | 1.6, 3.5 |
| After | 1.1 | 0.3, 0.4 |

That is `tests/e2e/test_memory.py`, one run of each. The price is ten calls to etcd in each view instead of one, with 1,000 records. And a listing is no longer of one moment:
it has every job that was listed throughout, as `vp ps` has every process. Both protocols went to version 2.

*Why the simulator missed it:* it counts entries in tables, and those were right.

## The soak again

With the same check, limits and seed (11), on 16 cores of a shared machine at load averages from 39 to 421. Memory is in MiB, of the daemons that lived through it.

| Commit | Faults | Jobs | Worst report (without a majority) | Coordinators | The other seven | Broken |
|---|---|---|---|---|---|---|
| 4919238 | 620 | 5,480 | 6.9 s (13.4 s) | 2.1-2.6 to 3.7-3.9 | 2.0-2.7 to 3.0-3.1 | None |
| e6e8a31 | 620 | 5,359 | 8.1 s (14.6 s) | 2.4-2.9 to 3.5-4.1 | 2.3-2.7 to 2.4-3.3 | None |

Two earlier starts were stopped unjudged: they ran from a copy of the tree that lacked `bench/shot.sh`, so their load had died at once.

## Records grew again

Names, progress, notices, retries and scratch folders took a record to 528 bytes, and the test of 2 MiB failed at 2.1 (it had been 1.2). Our first guess was the flight recorder's ring,
and reserving it at once changed nothing. Measured stage by stage, 0.6 MiB more was in the records themselves and 0.25 MiB more in the copies that a listing makes. A listing's pages are now a third as long,
and the figure is 1.7 MiB. Keeping the rare parts of a record behind a pointer would win back the rest, and is not done.

## And again, until the test failed by chance

With prerequisites, redos and operators' limits a record is 824 bytes. The test then measured 2,068 KiB in one run of 24, against its 2,048. The records take about 1,570, and a listing left 350 more.

| The worst node's growth, on busy cores | KiB | Runs | `vp jobs` of 1,000, three medians of 9 |
|---|--:|--:|--:|
| 9c80b441 | 1,720 to 1,760 | 3 | |
| Pages of 34 records | 1,896 to 1,980 | 15 | 38, 48 and 38 ms |
| The same, with each page's vector reserved | 1,872 to 1,976 | 4 | |
| Pages of 17 | 1,728 to 1,888 | 22 | 51, 50 and 46 ms |

A page now has 17 records up to a table of 1,100, and 34 from 2,200 on, so a large farm's listing makes no more round trips than it did. To box the rare fields would change a layout that is on the wire, and is still not done.
