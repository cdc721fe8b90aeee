# clients-4102: a lost need that was collected unseen counts as heard of

Found by an independent test of the clients.

A script that never waits for its lost need gives 0 in Node.js, in Python if a later `Popen` follows the loss, and in bash after `disown`.

**Cause.** A parent that had collected a lost need was taken to have heard of the loss. Node.js collects every child, and each `Popen` collects those that were dropped. Only the interpreter's heap tells that from a script that asks.

**Fix.** [One rule](../lost-work.md#one-rule) has replaced every such inference: any lost need fails its job.

**Test.** `python-script-that-never-waits-for-its-lost-need-does-not-give-0`, `node-script-that-never-waits-for-its-lost-need-does-not-give-0`.
