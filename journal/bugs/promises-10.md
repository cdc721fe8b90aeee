# promises-10: `vp attach` repeats lines that the old client has printed

No byte of a job's output may be repeated (P99). The promise check saw lines go to both the old client and the new, and excused that whatever the cause.
In seed 530102 it happened at 7 of 90 attachments, of which 3 had no fault near them. The check now excuses it only if the old client was cut off, or its node may have died, since nobody can then tell what it printed.

We suspect that the new client is sent all that the old one has not acknowledged, without waiting for its last acknowledgement. That was not traced.

**Still open.** No fix was attempted. The case `attach-repeats-no-line` fails, and its control passes.

A user sees: `vp attach` on a job that is printing can show again the last few lines that the old client showed.
