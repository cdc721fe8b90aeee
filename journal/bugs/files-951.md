# files-951: a file that only the frame's machine had on a server was not compared

The model had `/opt/settings` on its own disk. Another machine had it from a file server, by a link or a mount, with other bytes. A frame read those, with status 0, since whatever was on a server counted as the same everywhere.

**Found by** an independent test of machines that differ.

**Mended.** The coordinator's list of mounts now says which ones every machine has, and those still cost no question. For any other, and for a link to a server, the model is asked once.
If it has files of its own there, and is not the server, each that a frame uses is compared by its bytes.

The case is `file-that-only-one-machine-has-on-a-server-is-compared`.
