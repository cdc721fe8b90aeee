# clients-4102: a lost need that was collected unseen counts as heard of

Found by an independent test of the clients. **Open.**

A script that never waits for its lost need gives 0 in Node.js, in Python if a later `Popen` follows the loss, and in bash after `disown`.

**Cause.** `note_collected` knows only make and the jobs in the table of bash. Node.js collects every child, each `Popen` collects those that were dropped, and `disown` takes a job out of that table. See [night-2101](night-2101.md).

**Test.** `python-script-that-never-waits-for-its-lost-need-does-not-give-0`, `node-script-that-never-waits-for-its-lost-need-does-not-give-0`, `disowned-need-that-is-lost-does-not-give-0`.
