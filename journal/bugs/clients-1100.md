# clients-1100: one requeue ended two attempts

With the PID of a `need`, a requeue whose link failed for a while ended the next attempt too.

**Found by** following a lead from an independent test of the clients.

**Cause.** The client repeated it through another node, and the first copy arrived later, as in [clients-1200](clients-1200.md).

**Fix.** It is never repeated. The client waits for its node's answer or verdict, and after a verdict gives 75.

**Test.** `requeue-ends-only-one-attempt`.

**Cost.** While only the link to that node is down, the requeue waits, and so does the page that sent it.
