# An attack on the mends to locks, names in /tmp and hang-ups

Earlier attacks had found faults in several fixes, and those had been mended. This covers the mends: files-222, files-502 to files-505, files-225, files-233, files-234, shell-521, streams-410, room-203, clients-546 and core-301.
Whoever tried them wrote none of them. Each was read, and then tried on separate machines. What failed was compared with commit ccae3505, which is from before the fixes. This tells of commits 54166b87 and 638cecb2; the bugs' own pages say what came of it.

## Found

These worked at ccae3505.

- [clients-546](../bugs/clients-546.md): with `vp run shot >/dev/null`, a job that has been hung up cannot write to its stdout, so a handler that stops at that error saves nothing.
- clients-546 again: such a job's read of a redirected stdin waits until the job is killed, even if the file is empty or has been read to its end.
- [files-234](../bugs/files-234.md): from a workstation, a text with `cd /tmp` is refused if it later has the word `*`, `ls`, `find` or `du`, and `/tmp` is not empty. So is `find frames -exec sort -T /tmp {} +`.
- [files-503](../bugs/files-503.md): a job that locks a shared log by `(flock -w 10 9; ...) 9>>log` often gets no turn. By reading, a caller whose descriptor is a proxy neither asks for a turn nor gives way. The old build passed only since it did not keep the two jobs apart.
- [files-225](../bugs/files-225.md): if a frame writes to an older private file and then replaces it by `ln -f`, the new file gets the private mode under both names. This was seen for two orders of names, and has no case.

These failed at ccae3505 too.

- [files-233](../bugs/files-233.md): a link into `/tmp` that is joined to a short option, as in `grep -fcache/who`, is not followed, and frames read other machines' files.
- [files-505](../bugs/files-505.md): a job that a workstation's shot starts on some machine shares no keeper with a job that is typed on that machine, so they lose lines of one log. The old build passed one run of three.
- A `vp run` inside a workstation's job is often refused if it names a file in `/tmp`, although its machine has a node.
- Moves let two processes hold one `flock` on a descriptor that is open for appending, on a mount with local locks. That is the open part of [files-87](../bugs/files-87.md).
- `vsh` does not find a program by the name `/dev/fd/3/program`. This was tried once.

## What held

Two jobs of six workers each never held one lock together, in four ways of writing `flock`, in `/tmp` and on a mount with local locks. In three of those ways they were also stopped, continued and moved at random, and only the appending descriptor above failed.
A waiting job got its turn in about a second in eleven other pairings of `flock` and `lockf`. All 960 alarms ended a wait for another machine. A stopped or killed waiter kept nobody out.

Fourteen other uses of a folder's descriptor, or of a renamed or removed folder, gave the right files and paths. A script in a mount that was detached, mounted again or moved behaved as before.
Frames that renamed or removed names through a link left the right files. Seven sequences of stops, continues, moves and other signals gave the same with and without `need --retry`.
Twelve clients of one workstation kept their jobs through a revocation and the restart of their node.

Seventeen of the mends' own cases passed three times each on a busy machine. Six of them fail at ccae3505. The others pass there, as they guard against faults that the fixes had brought.

## Not tried

Nobody reached the limit on connections with jobs' tickets. By reading, a client beyond it is refused at that node even though its job is running. No node was killed while processes gave way at a lock, and no changes to older tests were reviewed.
