# clients-553: `vp attach` while etcd has no majority can repeat lines

**Found by** [the promise check](../promise-runs.md), in seed 910101.

**Cause.** The new client is attached at once, but the old one is turned out only when that is stored. The new gateway holds requests for 3 s, waiting for word from the old one, and so seems silent. A writer that moves then takes a copy of its backlog, and its new node sends that to the old client.

**Open at 2262ee74.** No fix has been tried. The new client's streams could wait until its attachment is stored.
The case is `attach-while-etcd-has-no-majority-repeats-no-line`.

**Mended.** A client that takes a job over from another is served only once its attachment is stored.
