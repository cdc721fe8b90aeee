# Limits of the core that are not bugs

These were admitted in the documents, and were looked at again. None was staged afresh.

- **A group stays stopped if its stopper dies inside that `kill`, together with the anchor.** The call never returned, so its signal may be ordered after the deaths, and then no hang-up is owed.
  [Linux has the same race](../changing-groups.md). A fork whose node dies before anybody has heard of it is likewise one that never happened.
- **A hang-up that a node failure causes comes after the report.** It needs a settled view, and a report that waited for that would miss its 10 s whenever other nodes fail.
- **A SIGCHLD with no zombie merges in a full queue.** It has no sender to refuse, one SIGCHLD is still delivered after it, and `wait` has the child's latest state. Those that come with a status never merge.
- **`getppid` changes when the child's own node has the verdict.** No message overtakes a view, so only a clock or a shared file can show an older answer. `$PPID` is fixed when a shell starts, as POSIX says.
- **`${u%${u:=ab}b}` differs from dash.** POSIX expands the pattern, and *then* takes the parameter, as `vsh` does.
- **A broken invariant stops the node.** To go on could give wrong answers, and nodes trust one another. It is a bug wherever a user can bring it about, as in [shell-18](../bugs/shell-18.md).
