# core-962: a listing shows a lost process in its former group

**Open.** Found by seed 2007400000022629 of the simulator, at 0d2dad86.

A parent below a subreaper changes its child's group, and the call returns before the subreaper's [deposit](core-62.md) has been renewed. A listing of the cluster then visits the subreaper's node, and the child's node dies without answering.
The listing makes a zombie's row from the old deposit. The model allows that for a child that is adopted from such a deposit. Here the child was adopted alive, in its right group, just after the visit.

The parent's `setpgid` could wait for the renewal in `Groups::enter`, as the child already does. That has not been tried.
