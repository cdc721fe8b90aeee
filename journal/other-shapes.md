# Scripts that are not the main job

Tuning for one script can hide a cliff in the next, so we ran sixteen others on 200 nodes of a busy machine, once each, looking for anything
out of proportion.

| Script | Time |
|---|---|
| 50,000 children, then `wait` | 0.40 s |
| The same through a pool of 200, with `wait -n` | 0.59 s |
| A binary tree of 65,535 processes | 0.12 s |
| 10,000 writers into one pipe | 0.09 s |
| 20,000 children each signal their parent, whose trap counts them | 0.26 s |
| Ctrl-C on 20,000 orphans | 9 ms |
| Ctrl-C on 400 busy loops | 70 ms |
| Start 20,000 children, then `kill $pids` | **1.75 s** |

The last is how most scripts clean up, and it was a round trip for each PID in turn: with a round trip of 1 ms that would be 20 s. A silent node would also have kept the
signal from every PID after its own. The `kill` builtin now sends up to 4,096 different PIDs at once, as one call, and the same script takes 0.30 s.
Order holds, since no target appears twice in a call. A loop of single `kill`s still waits for each, as it must to give each a status.
