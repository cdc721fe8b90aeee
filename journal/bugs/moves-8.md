# moves-8: a hot folder took half a picture when its writer was moved

A user sees: a hot folder that another user watches with inotify takes half a picture when the program that writes it is moved.

**Found by** an independent review of version 0.2.0 (f0d7619).

The end of the original closes its files, so a process that waited for `IN_CLOSE_WRITE` took the unfinished picture.

Before it moves or places a program that is writing a file, the agent now has a thread search the machine's processes for inotify and fanotify watches that ask for that event. A file that is watched, or whose folder is, becomes a stream, and so stays open on its node until the program has closed it. If it cannot be a stream, the move is refused.

Tests: `hot-folder-hears-of-a-picture-only-when-it-is-whole`, and `hot-folder-hears-of-redirected-frames-only-when-they-are-whole` for placement.

The flush before a program leaves its machine opened and closed each of its files for writing, which the watcher heard too. It now syncs the file through a descriptor for reading, if it may have one: `hot-folder-hears-of-no-flush-when-its-writer-leaves-the-machine`. That waits for the disk as well as for the server.

Such a move waits for the search, but for half a second at most. The result is kept for fifty times as long as the search took, and a quarter of a second at least.

Two other ways were considered, and not built. Keeping every written file open at the source would give `ETXTBSY` to whoever executes a moved linker's output. Handing the very description to a copy on the same machine would leave it on a mount of the old agent's namespace, and its path in `/proc`, by which ties are found, would be wrong once that had gone.

**Mended.** Unless the job was root's, the agent could not see another user's watches. The search is now made by a child of the spawner, as root, which tells the agent only the inodes' numbers:
`hot-folder-of-another-user-hears-of-a-picture-only-when-it-is-whole`.

**Stated limits.** A watch that is newer than the last search is missed, and so is another user's on a cluster that was started without root.

**A drain** gave such a file another home, and so closed it once. An independent test showed that to be neither loud nor late. The drain now asks the agent first, and names a watched file that does not append instead of moving it:
`hot-folder-hears-of-a-picture-only-when-it-is-whole-though-its-node-is-drained`.

**Open.** A hot folder's watcher can take half a picture when its writer is moved, if the watch is very new, or is another user's on a cluster that was started without root.
The case `hot-folder-of-another-user-takes-a-whole-picture-without-root` asks for the right result, and is expected to fail.
