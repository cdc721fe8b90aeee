# moves-8: a hot folder took half a picture when its writer was moved

A user sees: a hot folder that another user watches with inotify takes half a picture when the program that writes it is moved.

**Found by** an independent review of version 0.2.0 (f0d7619).

The end of the original closes its files, so a process that waited for `IN_CLOSE_WRITE` took the unfinished picture.

Before it moves or places a program that is writing a file, the agent now has a thread search the machine's processes for inotify and fanotify watches that ask for that event. A file that is watched, or whose folder is, becomes a stream, and so stays open on its node until the program has closed it. If it cannot be a stream, the move is refused.

Tests: `hot-folder-hears-of-a-picture-only-when-it-is-whole`, and `hot-folder-hears-of-redirected-frames-only-when-they-are-whole` for placement.

The flush before a program leaves its machine opened and closed each of its files for writing, which the watcher heard too. It now syncs the file through a descriptor for reading, if it may have one: `hot-folder-hears-of-no-flush-when-its-writer-leaves-the-machine`. That waits for the disk as well as for the server.

At first such a move waited for the search for half a second at most, and the result was kept for fifty times as long as the search took.

Two other ways were considered, and not built. Keeping every written file open at the source would give `ETXTBSY` to whoever executes a moved linker's output. Handing the very description to a copy on the same machine would leave it on a mount of the old agent's namespace, and its path in `/proc`, by which ties are found, would be wrong once that had gone.

**Mended.** Unless the job was root's, the agent could not see another user's watches. The search is now made by a child of the spawner, as root, which tells the agent only the inodes' numbers:
`hot-folder-of-another-user-hears-of-a-picture-only-when-it-is-whole`.

Without root nothing can be searched, so every written file counts as watched: `hot-folder-of-another-user-takes-a-whole-picture-without-root`.

**A drain** gave such a file another home, and so closed it once. An independent test showed that to be neither loud nor late. The drain now asks the agent first, and names a watched file that does not append instead of moving it:
`hot-folder-hears-of-a-picture-only-when-it-is-whole-though-its-node-is-drained`.

**A watch that was newer than the last search** was missed, for up to 25 s on a machine with many open files. So was every watch while a search was stuck, or if the searcher was killed.
The rule is now that a written file is closed only on the word of a whole search that began after the move did. Nothing is kept between searches, and all who ask during one share the next.
A move asks only once its capture has found a private written file, so a program with none never waits. No answer within 2 s counts as "watched".
The same holds for a file that is handed to its frame's node, or drained. The test is `hot-folder-that-has-just-begun-to-watch-takes-a-whole-picture`.

**Cost.** A program that writes a file stays frozen for one or two searches, which take a few milliseconds on an idle machine, and 3 µs more for each open descriptor. So long does a `need render >FILE` wait for its file. `--log` and `>>` wait for none.

**The limit.** A watch that is added during the move itself, between the search and the close, still hears that close. Linux tells nobody of a new watch, cannot hold one up, and has no close without the event.
So the only fix is never to close a written file early, and each way to do that breaks more:

| Way | What it breaks |
|---|---|
| Leave every written file at its source, as a stream | Far writes take 50 times as long, a program that reads and writes a file cannot move, and no drain ends before its frames do |
| Write through a new opening, and hold the old one until the program's close | Two openings give two events, so on one machine every hot folder takes each moved picture twice. A moved linker's output gives `ETXTBSY`. A drain must still close the old one, or wait |

The window is the move's last freeze, which is milliseconds unless much memory is sent in it. An independent reading accepted this as having no fix. It is not the same on Linux, where such a watcher never takes half a picture.
