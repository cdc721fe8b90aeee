# core-60: `vp wait` gave 0 although SIGKILL had passed output that may have been lost

When SIGKILL passes output that a silent client has not acknowledged, a notice says so. It forbade success only in a `vp run` that had reconnected. So `vp wait`, `vp jobs` and
`vp attach` gave 0 even if that client was killed and never had the output.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

The notice now forbids success on the record. Only a `vp run` that has had one connection from start to end, and so has all the output, sets it aside.
Letting that client correct the record was rejected, since a job's status must not change once it has ended.

`LineOnADeadNode.IsPassedBySigkillWithANotice` in `tests/client` checks it. The cost is that `vp wait` may give 1 for a job whose `vp run` rightly gave 0.
