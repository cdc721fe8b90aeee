# core-460: a client that changes node twice shows a death after 13 s

`reconnected-client-hears-of-a-death-amid-other-failures` failed in `make test`, and then in 2 runs of 16.

**Found by** that run of `make test`.

**Cause.** In that case the client chooses its second node at random, and sometimes it is one that fails next. A third node is then given the output again, and takes it for that of its own, later view.
So it waits for the last words that the latest death calls for ([core-15](core-15.md)), which takes one more verdict. We staged both choices, by letting the client know only some nodes.
If the second node lives, the report came after 6.5 to 7.2 s in 24 runs. If it fails, the report came after 12.7 to 13.2 s in 8 runs, and as late at 7e86621.

**Fix.** A request to the client carries the view of the last death before it was made, and keeps it when it is sent again. After each death, a node that has no last words says so to the coordinators.
A gateway that asks the members for their last words also asks the coordinators up to which view no member had any. Output that is no later than that goes on at once, so a member that has since fallen silent does not hold it up.
A member that has told the coordinator nothing, such as one that has just joined, must answer the gateway itself.
If the gateway has any last words of the job, or a member may have some, output waits as before, which keeps the order of [core-16](core-16.md). A node that is brought a dead node's lines takes back what it has said.

**Limits.** The old wait also remains for output that reaches the gateway behind some that was written after the latest death, since a gateway keeps the order in which output came.

**A first version** had each node also speak to the coordinators as it joined. That traffic changed the course of two simulated tests in which no node dies, and they failed:
`GroupSignals.ThoseThatWaitForASilentNodeKeepNoneFromReachableMembers` and `ShotCrossings`. Now nothing is sent until a node dies.

**Tests.** `client-whose-second-node-fails-too-hears-of-a-death-in-10-s` showed it every time, and `client-whose-second-node-lives-hears-of-a-death-amid-other-failures` is the same case with the other choice. Both are unchanged, as is the older case.
`Behind.WordOfAnEarlierDeathWaitsOnlyForTheLastWordsOfThatDeath` checks both that the report goes on and that it waits for a line that is still on its way.

**Cost.** For each view with a death, one message from each node to each coordinator, and two for each coordinator from each node that has a reconnected client.
The nodes' protocol changes: `ToClient` has one more field, and `HasNoLastWords`, `AskIfNoLastWords` and `NobodyHasLastWords` are new. The clients' protocol does not.

**Open at 5541b557.** An independent attack showed that the report still takes 13 s if a line that was written after the latest verdict gets ahead of it: `report-of-a-death-does-not-wait-behind-that-of-a-later-one`.
It also timed the plain form at 9.6 to 10.1 s, which is not always within the promise. So the two cases that meet that form stay on the list of expected failures, where they were, although they have passed since the fix. The unit test guards the fix.

**Weighed then, and not built.** The report could pass the queued output. But a dead process's line could then follow the report of its death, which trades a late answer for a wrong one.

**Mended,** in two steps. Each was timed by the first of those cases.

| | The report came after |
|---|--:|
| At 5541b557 | 12.8 s |
| Output that needs no last words passes output that waits for some | 9.7 to 10.0 s |
| A node whose gateway is a suspect asks where the client is, and does not wait for the verdict | 7.9 to 8.0 s |

The first is safe where passing all output was not. What is passed was written in a later view, and no message arrives before its sender's view, so it cannot have caused what passes it. A dead process's lines are all of earlier views than its report.
The second also follows a client that `vp attach` has replaced. A line that the old one had not acknowledged is then shown by both, as it is when its node dies.
