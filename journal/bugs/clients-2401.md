# clients-2401: `vp events` does not name lost orphans

A job's orphans on a lost node share one line, whose `pid` is null, and count as one in the metric.

**Found by** reading, during the mend of [clients-2212](clients-2212.md).

**Cause.** Coordinators know only which jobs have orphans on each node.

**Open.** No fix has been tried. It is shown by `events-name-each-lost-orphan`.
