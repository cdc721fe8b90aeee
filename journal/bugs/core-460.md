# core-460: a client that changes node twice shows a death after 13 s

`reconnected-client-hears-of-a-death-amid-other-failures` failed in `make test`, and then in 2 runs of 16.

**Found by** that run of `make test`.

**Cause.** In that case the client chooses its second node at random, and sometimes it is one that fails next. A third node is then given the output again, and takes it for that of its own, later view.
So it waits for the last words that the latest death calls for ([core-15](core-15.md)), which takes one more verdict. We staged both choices, by letting the client know only some nodes.
If the second node lives, the report came after 6.5 to 7.2 s in 24 runs. If it fails, the report came after 12.7 to 13.2 s in 8 runs, and as late at 7e86621.

**Still open.** Output would have to carry the view in which it was written, so that a new node asks only for what that view calls for. It would still have to hear from the members that have since fallen silent, unless each node always kept track of who has given it their last words. That was not tried.

**Tests.** `client-whose-second-node-fails-too-hears-of-a-death-in-10-s` shows it every time. The older case is unchanged, and is listed with it, since it meets this bug by chance.
`client-whose-second-node-lives-hears-of-a-death-amid-other-failures` is the same case with the other choice, and must pass, so that core-15 is still guarded.

A user sees: if two nodes of a `vp run` fail one after the other while others go on failing, a report of a death can reach its terminal after 13 s.
