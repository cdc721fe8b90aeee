# clients-960: a Ctrl-C is explained late while no node answers

With every node stalled, `vp run` at a terminal said what it was waiting for after 0.8 to 2.7 s. The promise is 300 ms.

**Found by** the check of promises. The case is `ctrl-c-is-explained-at-once-while-no-node-answers`.

**Mended.** Each search for another node blocks the client's loop for up to 750 ms, and the explanation needed two timers. Any search now calls the `Explainer` every 100 ms.
To put searches off until the explanation is out would have delayed the signal's second way. To make them asynchronous would mend more, but every caller of `Dialer` would change.
