# operator-3303: one damaged etcd disk can keep the store down after a power cut, though two are whole

Found by an independent test of the mend of [operator-2212](operator-2212.md), which brought it.

The end of one member's log and a page of its database were zeros. Both others began to join it, and its restore failed. They still waited once its folder was removed.

**Cause.** A log that is cut short counts as torn, takes its database's index, and wins a tie by its URL (src/cli/guard/standing.cc:19). `take_part` makes both others give up their data before the source has checked its own.

**Fix.** As for [operator-3306](operator-3306.md).

**Test.** `store-returns-when-one-etcd-disk-is-damaged-in-a-power-cut`.
