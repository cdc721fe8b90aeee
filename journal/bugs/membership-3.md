# membership-3: one coordinator that heard nobody declared the whole farm dead

**How it showed.** UDP to one coordinator's machine was blocked while another hiccupped, or all UDP was lost for 20 s, or seven nodes were cut from etcd and the eighth. The lone coordinator dropped all the healthy nodes.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** A coordinator that heard under half of the members took over after 6 s, about when the others would have removed it.

**Fix.** Such a coordinator now looks in the store, where each of the others writes at least once a second when it lacks its word. It never takes over while one of them does, and otherwise only after 2 minutes (`Takeover`).
Until then it fills no seat from its own side.

**Tests.** The three cases `farm-survives-...`; `ALossOfAllDatagramsKillsNobodyHoweverLong...` and `ACoordinatorThatHasOnlyTheStore...` in `tests/membership`.

**Cost.** If two coordinators and more than half of the nodes really do crash together, the rest are frozen for 2 minutes and not 14 s, unless enough of them restart. The key `mandate` in the store became `mandate/0` to `mandate/2`.

**A sibling.** A daemon that had seen no view settle waited only 6 s, since a farm must start after a loss of power. So a restart of the lone coordinator, which is what an operator would try, ended the others' work.
A coordinator that is left alone now notes that in the store (`mandate/alone`), and its successor waits as long. So does one that hears a node older than itself, or has heard another coordinator.
The tests are `farm-survives-though-the-coordinator-beyond-a-cut-restarts`, `ACoordinatorThatIsLeftAloneAndThenRestartsIsNoLessPatient` and `ACoordinatorThatRestartsAsItIsCutOffIsPatient...`.
If the power fails on the coordinator's machine last, and under half of the farm comes back with only that coordinator, it too waits 2 minutes.

**Another sibling.** With all three coordinators on the small side, the rest were declared dead after 6 s even if they still reached etcd, as when a firewall stops only UDP. That can be told from a crash.
A node that has lost its lease and hears no majority now writes to `pleas/N` once a second. A coordinator that hears under half of the members reads those keys, and while most members plead it votes on none of them.
A node that then crashes still has its verdict within 10 s. The tests are `farm-survives-a-cut-of-its-udp-to-all-coordinators` and `MostNodesOutliveACutFromAllTheCoordinators...`.
The cost is that those nodes stay frozen, and no view settles, until the cut is mended; and etcd takes a write a second from each frozen node. A plea only puts a vote off, which `models/lease.pml` already allows at any step.

**Still open.** What is left (K51) has no fix that keeps the other promises. Take one run in which the large side crashes, and one in which it is cut off at the same moment from the small side and from etcd's majority.
The small side receives the same bytes at the same times in both, so whatever it must do after the crash it also does after the cut:

- With two coordinators it declares the rest dead after 6 s. The crash must be reported within 10 s, and what was reported dead may never run again, so no fix keeps both promises.
  `farm-survives-the-loss-of-its-link-to-etcd-and-two-coordinators` shows it.
- With one it does so after 2 minutes. To wait for ever would leave a real crash unreported, and the survivors frozen, until an operator came, and a coordinator that dies is promised to be replaced with no command.
- It waits only 6 s if its daemon died within seconds of the cut's beginning, and no other node of its side ran on. That is what a loss of power everywhere looks like.

A user sees: if a partition leaves etcd's majority and two coordinators on a small side (or one coordinator, for over 2 minutes), the processes of all the other nodes are killed by node failure.

**Now a stated limit,** which is no fix. The side with the majorities wins a partition, and the loss is reported. The case `side-without-etcd-and-two-coordinators-is-reported-dead` asserts what is promised, in place of `farm-survives-the-loss-of-its-link-to-etcd-and-two-coordinators`.

**Open.** If a partition leaves etcd's majority and two coordinators on a small side, the processes of all the other nodes are killed.
The case `farm-survives-the-loss-of-its-link-to-etcd-and-two-coordinators` asks for the right result, and is expected to fail.

**An independent reading of the argument.** It holds for two coordinators and etcd's majority. With one coordinator, the wait of 2 minutes is a choice.
