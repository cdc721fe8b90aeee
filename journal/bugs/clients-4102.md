# clients-4102: a lost need that was collected unseen counts as heard of

Found by an independent test of the clients. **Open in part.**

A script that never waits for its lost need gives 0 in Node.js, in Python if a later `Popen` follows the loss, and in bash after `disown`.

**Cause.** `note_collected` knows only make and the jobs in the table of bash. Node.js collects every child, each `Popen` collects those that were dropped, and `disown` takes a job out of that table. See [night-2101](night-2101.md).

**Fix, for bash.** A child that is in none of bash's three records (its jobs, the pipeline that it is starting, and its process substitutions) is treated as a background job. That also covers a child from before `exec bash`.
The list of statuses that `disown` leaves was not used: it names only a pipeline's last member, and `disown -a` empties it.

**Cost.** A script that disowns a need, sees its loss without `wait` or `kill`, and makes up for it, now fails, as it does without `disown`.

**Open, for Python and Node.js.** No mend was built. `Popen` collects a dropped child with the same `waitpid` as `poll()` makes for a script that asks, and Node.js collects alike with and without a listener. Only the interpreter's heap tells them apart.

**Tests.** `disowned-need-that-is-lost-does-not-give-0` and `bash-script-answers-for-a-lost-need-that-it-has-disowned`. Open: `python-script-that-never-waits-for-its-lost-need-does-not-give-0` and `node-script-that-never-waits-for-its-lost-need-does-not-give-0`.
