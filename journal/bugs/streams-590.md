# streams-590: a relative `chmod` of a redirected output starts from the wrong mode

`vp run chmod g+w /dev/stdout >out` turns 644 into 620, with status 0. So it can be for another node's file that is open only for writing, or is named through a link.

**Found by** an independent attack on the fix of [streams-582](streams-582.md), which brought it. Before that fix the mode stayed 644.

**Cause.** The change now reaches the file, but `stat` still shows the proxy's pipe, whose mode is 600.

**Still open.** No fix was built. The proxy's pipe could be given the file's permission bits. The fix of streams-582 stays, since without it a key that its writer had made private was left open to everybody.
Here the file gains no right that was not asked for, except its owner's to read and write.

The case is `relative-chmod-keeps-the-rest-of-the-outputs-mode`.

A user sees: `chmod g+w /dev/stdout`, or any change that is worked out from the present mode, starts from 600 if that is the job's redirected output or another node's file, so others can lose the right to read it.
