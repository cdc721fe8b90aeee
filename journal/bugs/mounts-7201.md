# mounts-7201: a user who removed a marker kept nodes from work

Whoever could write a shared folder's top could remove or replace `.vp-shared`. Each node that then started, or whose mounts changed, took no work.

**Fix.** A declaration also has the folder's *origin*: a digest of its NFS handle, or on other mounts of their type, their source and its inode. Either that or the marker will do. Only the marker survives a move to another server, and only the origin is out of users' reach.

`scratch` needs its marker before the farm's declarations are known, so it must be sticky.

**Not chosen.** To have the daemons put every marker back: a squashed root may not be allowed to, and a user can put a folder in its place.

**Test.** `user-who-removes-a-marker-keeps-no-node-from-work`.
