# shell-10: a job below a folder that it could not search found its own folder empty

The shell kept its directory as a path. [shell-1](shell-1.md) has the fix and its cost.

**Found by** an independent review of version 0.2.0 (f0d7619).

Test: `script-sees-its-folder-below-a-private-one`.

**Still open.** Such a job now fails aloud, where on Linux it works. A process there inherits its folder, while an agent must find it by its path, with the user's rights. On another machine there is nothing
to inherit, and to open the folder as root on the client's word would give any user a way past a private folder. The case is `script-works-in-its-folder-below-a-private-one`.

A user sees: a job that is started below a folder that its user may not search fails with an error, where on Linux it would run.

**Now a stated limit,** which is no fix. A node must reach the folder by its path. The job fails, and names it. The case `script-below-a-private-folder-sees-its-files-or-says-why-not` asserts what is promised, in place of `script-works-in-its-folder-below-a-private-one`.

**Open.** A job fails if it is started below a folder that its user may not search, as after `sudo -u`.
The case `script-works-in-its-folder-below-a-private-one` asks for the right result, and is expected to fail.
