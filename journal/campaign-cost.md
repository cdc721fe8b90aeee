# What a campaign costs

**The problem.** A change to the core should be followed by three million schedules and every plant. That took 13 core-hours and more, and the plants left 5 GB, so it was put off. We aimed to make both several times cheaper, with the same schedules and checks.

## Schedules: 1.5 times, which misses the aim

The profile is flat. About half of the time is heartbeats and coordinators' ticks, which are part of each schedule, and no function has over a tenth.

| Change | Gain |
|---|---|
| Free lists in place of `malloc`; fewer copies of datagrams; a joiner no longer looks up all 4,080 numbers | 1.16 times, in one run at -O1 |
| And link-time optimization, for this processor and by a profile (`make vpsim-tuned`) | See below. The build takes 64 core-minutes against 40 |

Processor milliseconds for each schedule, over 3,000 of each workload on 32 idle cores. The builds alternated, three times each. Every count of a rare branch was the same in both.

| | Plain | Job control | Subreapers | A sick node | Churn |
|---|---|---|---|---|---|
| 211d9b64 | 13.8 to 15.4 | 13.1 to 15.8 | 12.8 to 15.7 | 13.9 to 15.9 | 41 to 47 |
| Now | 8.3 to 9.8 | 8.4 to 10.1 | 8.4 to 10.1 | 9.3 to 10.9 | 30 to 35 |

So `make sim-campaign RUNS=600000` is 12 core-hours, or 23 minutes on 32 cores after 3 of building. Churn is nearly half of that.

Slower heartbeats in the calm parts might save a third, but make other schedules. Sets of 64 nodes in place of 4,080 would not be the code that ships. Neither was tried.

## Plants

Most of the cost was the control, in which the sound simulator ran 250,000 schedules: about 85 core-minutes. No plant needs over 1,000. It now runs each search that caught a plant, at least as far as the catch.
Searches also go on from where they had stopped, the one that last caught a plant comes first, and a planted program is stripped, and removed when it has been caught.
All 111 were caught at ae5a9f34 in 14 core-minutes, at -O1.

One plant, `adopted-by-two`, was not caught by its scenario, nor by over a thousand schedules of each workload. An ending parent keeps its claim until it has passed a lost child on, so `late-subreaper` does not reach that check.
`late-offer` does, with a third subreaper.

## The latest campaigns

**Three million have not been run on the present core, and not all that were run passed.** Idle time on a busy machine gave a third of them in 40 minutes.

| Commit | Plain | Job control | Subreapers | A sick node | Churn | Failed |
|---|--:|--:|--:|--:|--:|---|
| 2c2ee7e7 and b6e797e5 | 55,000 | 55,000 | 55,000 | 55,000 | 11,000 | None |
| f07d405f | 40,000 | 40,000 | 40,000 | 40,000 | 20,000 | One: [core-960](bugs/core-960.md), mended |
| The core of 7ef398ba | 50,000 | 50,000 | 50,000 | 50,000 | Cut short, with no result | None |
| 0d2dad86 | 220,000 | 220,000 | 200,000 | 200,000 | 200,000 | Four: [core-962](bugs/core-962.md) and [core-963](bugs/core-963.md), open. They fail at f07d405f too |

All 112 plants were caught at 0d2dad86. With the core of 7ef398ba, each of the 151 small scenarios passed under 400 new seeds.

`make test` gives fresh seeds to 14 tests of membership and the ledger, so a rare failure fails it by chance. At f07d405f, 20 to 30 times those seeds found [core-961](bugs/core-961.md).
At 7ef398ba, 50 times found [a test that was wrong](lossy-links.md#a-seat-that-flapped-and-a-run-at-88), which ended one of that test's five batches early.
