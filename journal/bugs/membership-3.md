# membership-3: one coordinator that heard nobody declared the whole farm dead

Also K51.

**How it showed.** UDP to one coordinator's machine was blocked while another hiccupped, or all UDP was lost for 20 s, or seven nodes were cut from etcd and the eighth. The lone coordinator dropped all the healthy nodes.

**Cause.** A coordinator that heard under half of the members took over after 6 s, about when the others would have removed it.

**Fix.** Such a coordinator now looks in the store, where each of the others writes at least once a second when it lacks its word. It never takes over while one of them does, and otherwise only after 2 minutes (`Takeover`).
Until then it fills no seat from its own side.

**Tests.** The three cases `farm-survives-...`; `ALossOfAllDatagramsKillsNobodyHoweverLong...` and `ACoordinatorThatHasOnlyTheStore...` in `tests/membership`.

**Cost.** If two coordinators and more than half of the nodes really do crash together, the rest are frozen for 2 minutes and not 14 s, unless enough of them restart. The key `mandate` in the store became `mandate/0` to `mandate/2`.

**Still open.** A small side that alone has the store cannot be told from the survivors of a crash. It still declares the others dead: after 2 minutes; after 6 s if its coordinator's daemon was started during the partition,
since a farm must start after a loss of power; and after 6 s if it has two coordinators, since 10 s is promised for that crash.
