# operator-9705: no daemon starts once an artist in `allow_users` has lost her account

Found by an independent test of the operator's tools.

**Promise.** After a power cut, start the machines, and jobs go on by themselves.

**How it shows.** An artist leaves, and her account is removed. The farm runs on, and nothing warns. At each machine's next start its daemon exits: "'allow_users' has 'ada', which this machine does not know". All nodes have the same list, so after a power cut the whole farm stays down until every `vpd.toml` is edited, and so does each machine rented from an image.

**Cause.** `read_ids` (`daemon/config.cc`) takes a name that cannot be found for an error of the whole file. The service starts the daemon again for ever, in case the server of accounts is only late.

**Elsewhere.** By reading: `allow_groups`, `operator_groups` and `owner`. Every reload fails too, and so no step of `vp cluster rekey` can be loaded.

**Fix.** A daemon starts without such a name, says so in its log, and looks it up every 5 s. A reload takes an unknown name that the rules had already. For a node's first five minutes, a job whose user is not allowed waits for its next attempt, if any name is missing.

**Test.** `farm-starts-though-a-listed-artist-has-left`.
