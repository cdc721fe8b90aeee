# security-81: a frame that gave up root appended to root's file through its log's keeper

**How it showed.** The frame of security-80 kept exchanging its log's folder with a link. The keeper opened the path as root, found root's file with the same inode number, and made the frame's appends there.

**Found by** [an independent attack with the source and an ordinary account](../readings/attack.md).

**Cause.** A file that is opened again on another node was known by its path and its inode number alone.

**Fix.** A file's place holds its owner. In root's job, a file that was not root's is opened again only if it has the same owner. Comparing paths would not do, since a user can give his file any path in a mount namespace of his own.

**Test.** `frame-that-gave-up-root-appends-to-none-of-roots-files`.

**Cost.** One more field in the nodes' messages about files. If root's job has another user's file open, and the file is given to a third, it does not outlive its node.
