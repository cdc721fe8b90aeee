# files-55: a real program read another machine's local file in silence

A name that a program finds in its environment, its input or itself meant the file of whichever machine it was on.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**What the promises say.** Local files made outside the job differ by machine. So a program that finds such a file where it is may read it, and the file of a
child that still runs is promised to its parent only when `wait` returns. A process with more things than can be listed stays tied, which costs only its
spreading.

**What has changed.** Looks at names are now trapped (files-3). A program that misses a name which its user has at home goes there, however it came by the name.
If it cannot, the job fails if that file is older than the job, and what the program then writes replaces nothing. One that reads a local argument fails the job
if home has a different file (files-21).

An open or a `stat` that misses such a name through a link in a shared folder used to go unseen, and counts too now: `frame-reads-an-older-file-through-a-link`.

**Shown by** `frame-adds-to-an-older-manifest`, `frame-reads-an-older-file-that-its-environment-names` and `detached-bash-script-finds-the-artists-file`.

**Cost.** See files-3.
