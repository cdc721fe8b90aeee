# clients-2101: a retried job's report has the script's own lines twice

**Found by** reading the mend of [clients-1203](clients-1203.md), which leaves it.

**Cause.** Once a frame that may be skipped has had the client's file as its output, nothing is cut from that file.

**Open.** The client cannot tell that frame's lines from the script's. A fix must keep each frame's output with its receipt, and write it again when the frame is skipped. To run such frames again instead would lose a whole night's work to one failure. Neither was built. It is shown by `retried-job-writes-its-own-lines-once-beside-skipped-frames`.

**Made loud.** The job is still run again. At its end the client looks through the file, and gives 1 and names it if a later attempt has written a line that a lost one had, or has gone on in the middle of one: `retried-job-repeats-no-line-in-silence`.
A lost attempt's line that is never written again, such as one with the time in it, stays as in a log.

**Rejected.** To give 1 whenever kept output was added to. That also fails a report to which only frames have written, which is right as it is.
