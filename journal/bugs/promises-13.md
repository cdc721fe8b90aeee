# promises-13: a bash script that is moved loses lines of its frames' log

A write that returned is never lost (P20). In seed 610105 of the promise check, one bash script started eight frames with `>>log &`, on a mount with NFS's caching. It went to another machine before it forked the last.
That frame's line overwrote the first frame's, and the job gave 0. No node had failed, and no client had asked for that move.

**Found by** [the promise check](../promise-runs.md).

[files-10](files-10.md) makes each such open a stream, whose home is the node that opened it. After the move the log has homes on two machines, and each trusts the size that it has cached. [moves-50](moves-50.md) is the like for programs that are meant to be on several machines.

The fix of moves-50 mends this too, since bash now asks for the log's keeper when it opens it. Test: the case `frames-of-a-moved-bash-script-append-to-one-log`.
