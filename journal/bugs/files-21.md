# files-21: SQLite's WAL mode lost rows, a lock in /tmp excluded nobody, and a detached script read another machine's file, all with status 0

Four writers kept 32 rows of 120. `flock /tmp/counter.lock` kept no frames apart. `cat /tmp/settings` in a detached bash script read whichever machine's file.

**Found by** an independent review of version 0.2.0 (f0d7619), which staged what was already on record as a limit.

**Cause.** The first was only a notice, and the other two were not seen.

**A first attempt** only failed the job, with the cause named. The rows and updates were still lost.

**Fix.** Before a process locks a local file, its node claims that path from the job's registrar (`ties::Locks`). If another machine has the claim, that one asks
its kernel whether the lock is held, and gives the claim up if not. Otherwise the call is refused or waits, as on one machine. Nobody has to move, so this works
under `need` too. A database in WAL mode is claimed in the same way at SQLite's first lock, when the program holds nothing yet and can be moved to the claimant. If it
cannot, it waits up to 20 s, and is then refused. Other programs that lock and map one shared file on two machines are refused the second mapping.

A program that reads a local file which it was given has that compared with home's, by size and time, and the job fails if they differ. Local files made outside
the job are not promised to be alike.

**Shown by** `committed-rows-stay-in-a-wal-database` and `lock-in-tmp-keeps-frames-apart`, which now demand the right answer;
`frames-under-need-take-turns-at-a-lock-in-tmp`, `frames-under-need-take-turns-at-a-wal-database`, `lock-in-tmp-is-refused-or-awaited-on-another-machine`,
`detached-bash-script-finds-the-artists-file`, and two tests in `test_distant_files.py`.

**Cost.** Each lock on a local file asks the daemon, and the first on a node asks the registrar, which waits for a settled view. Those who wait for another
machine poll, so a lock changes machines in about 0.1 s. Each of SQLite's transactions on a shared path reads the file's header once more. The users of one WAL
database do not spread. Different jobs are not kept apart.
