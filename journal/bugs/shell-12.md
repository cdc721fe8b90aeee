# shell-12: `>` ignored a folder's default ACL

The shell applied the umask itself, where the kernel would have left it out.

**Found by** an independent review of version 0.2.0 (f0d7619).

The thread that opens the file now has a umask of its own, and the kernel decides. Where `unshare(CLONE_FS)` is forbidden, the umask is applied as
before.

Test: `redirection-obeys-a-folders-default-acl`.
