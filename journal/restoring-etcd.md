# Founding and restoring etcd are commands

**The problem.** The guard inferred from three disks whether the operator meant to found, restore or restart. It had doubled to 1,605 lines, parsed three of etcd's formats and forged a log. A review counted 26 bugs filed against it since 0.3.0.
The root was that no `initial-cluster-token` was set, so a restored store kept its ID. The review ran that on plain etcd 3.4.23: a member with its earlier disk joined two restored ones, and answered with an abandoned value. With a new token it was refused.

**The rule.** `vp cluster plan`, `found` and `restore` each make a new token. Restored members are then whole logs of one cluster, and need nothing special.
Revivals, seconders, leads, the forged log, and the readers of members and snapshots are gone. The reader of a database's index stays: without it a sole member would start with its database ahead of its log, and skip new entries.

## How three machines agree on a token

| Option | Verdict |
|---|---|
| Restore on one, with a random token, and grow to three | Records are confirmed on one disk meanwhile, and the other two could still form the old cluster |
| A random token that the operator carries | Right, but a step more, and forgotten just when it is needed. It remains as `--token`, for a machine that disagrees |
| A digest of the snapshot | One file restored twice gives one cluster |
| **A digest of the last token, and one of the snapshot** | Chosen. Different files give different clusters, so equal logs have equal databases. The first part stays while the cluster has had no leader here, so the command can be run again |

It repeats a token only if all three machines are given an `etcd.json` from before an earlier restore of the very same file.

## An empty disk is no lesser log

Two disks beside an empty one used to start. If one of them was a copy, and the other lagged, records were lost in silence (operator-4206). Those disks are the same as after a harmless power cut, so no rule can tell them apart, and the store now waits for `vouch`.

| Option | Verdict |
|---|---|
| Start if the two logs end in the same term | It passes the case, and loses records when the copy is from that term. A guess |
| Start if one of the two runs on its memory's proof | It would return by itself from operator-4201. But a member that runs may lag too |
| **Wait, and name the command** | Chosen. It costs one command after two machines were down together and one lost its disk |

The better of two waiting members now starts at once, since alone it can elect nobody. That replaced the *lead* that it kept in memory.

## Other versions

Only 3.4.23 was run. For 3.5 and 3.6, the commands and flags are those of `etcdutl`'s README and of `op-guide/recovery.md`.
