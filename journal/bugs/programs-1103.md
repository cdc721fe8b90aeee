# programs-1103: a regrouped zombie is adopted in its former group

**Open.** Found by reading, while [core-962](core-962.md) was mended.

A parent below a subreaper changes the group of its zombie, which renews no deposit. If the parent's node then fails, the subreaper gets the zombie in its former group.
The parent could renew the deposits itself, but one that came after another thread's `wait` had withdrawn them would bring the child back. That was not built.
The scenario is `regrouped-zombie`, in `sim/scenarios/open.txt`.
