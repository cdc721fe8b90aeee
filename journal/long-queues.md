# Two scans that grew with the square of the queue

Both were found with `perf`. The figures are from single runs on four cores of a busy host, unless a range is given.

## The lineup

The matcher sorted all of a user's waiting jobs again at each grant, and walked all of them whenever nothing fitted a node.

Keeping them in an ordered set removes the sort, but not the walk. So jobs with the same need and reach now form a *kind*, and the lineup shows only the first 16 of each. Where those do not fit, the rest do not either.
The order of grants is the same. A job further back starts to count how often it was passed over only once it is shown. Thousands of jobs that all differ in their needs are still walked when none fits.

With 8,000 jobs of one frame queued on 8 nodes of 64 cores, running them took 62 s before and 46 s after, where 16 s would do. `Turns` left the profile. What remained was the ledger's scan of its open questions, which this change does not touch.

## The drain

Each step of a drain, 20 a second, and each poll by `vp drain` sorted and described every process on the node. With 99,000 retried frames, over 180,000 of 198,000 processes were left after 30 s.
A drain now works off one list before it makes the next, and that node is empty in 6 to 9 s (three runs).

We guessed that moving the oldest process first would be faster, since queued frames follow their parent. It took 9 and 8 s against 6 and 8, so the order stays.
