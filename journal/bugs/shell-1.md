# shell-1: a shell's directory was a path, which could come to mean another folder

Also limits-2, shell-2, shell-10 and shell-11.

**Found by** an independent review of version 0.2.0 (f0d7619).

A job in `shots/current` overwrote and removed files of `v2` once that link was pointed there, or those of a new folder that took its folder's name. A
`vsh` in a removed folder worked in `/`. A job below a folder that it could not search found its own folder empty. No program started once the folder
was removed.

The shell kept only the logical path, and resolved it afresh for each use.

The shell now keeps a `WorkingFolder`: both paths, and the folder's volume, inode and birth. `vp run` and `cd` take that identity. Each node's agent
finds the folder by it, holds it open while a shell there is in it, and resolves relative names from that descriptor. A node that first looks after a
rename searches the neighbours of each folder on the path. If it finds nothing, or may not enter, the shell ends with an error rather than take the
folder for empty. On a volume that machines do not share, and on FUSE, inodes cannot be compared, so the physical path decides. A program is started
in the folder's present path. If the folder is gone, it starts in a new one that is made and removed at the same depth.

Tests: `script-stays-in-its-folder-when-a-link-is-repointed`, `shell-stays-in-a-directory-that-is-renamed`,
`script-follows-its-folder-through-renames`, `shell-in-a-removed-folder-does-not-work-in-the-root`, `script-sees-its-folder-below-a-private-one`,
`programs-start-after-the-working-folder-is-removed` and `removed-folder-is-not-its-successor`. Nothing was run on real NFS.

It costs one more question to the agent for each real program, and a descriptor for each folder in use. The shell's image is version 4. The client
adds the identity as the last entry of the job's environment, which the node removes, so the request's layout is unchanged. A job below a folder that
it cannot search fails with an error.

At first a folder that had been moved further than into a neighbour was taken for a removed one, and `ls` on another node printed nothing with
status 0. A node now goes on to look through 2,000 more folders of that volume, the nearest first. That costs as many listings, once for each shell
that comes to a node after its folder has gone. Test: `program-on-another-node-finds-a-folder-that-was-moved-far`.

Since [shell-240](shell-240.md), a shell that has run a program takes its folder's present path along to other nodes, so a script's own `mv` may go any distance.
Test: `program-on-another-node-finds-a-folder-that-was-moved-into-a-large-archive`.

**Refused aloud.** Beyond any search, a move cannot be told from a removal: opening a folder by its handle takes a privilege that a job's agent lacks. So a shell whose folder cannot be found now ends with
an error at its next program too, and the search of 2,000 more folders has gone. Test: `program-finds-a-folder-that-somebody-else-moved-into-a-large-archive`.

That must not bring back shell-11, for a script that removes its folder and runs a program later or elsewhere. So after each command in which a child has ended, the shell asks the agent, which still holds the folder,
where that is. It remembers a removal, and programs then start in a removed folder as before. It costs one more question to the agent for each real program.
A subshell whose folder somebody else removes fails at its next program, where on Linux that would start.

**Open.** A script fails if somebody else moves its working folder far away.
The case `script-works-on-in-a-folder-that-somebody-else-moved-far` asks for the right result, and is expected to fail.
