# streams-410: a folder that a script has opened is no folder on another node

After `exec 3<shot` in `vsh`, `cat /dev/fd/3/picture` on another node says "Not a directory".

**Found by** an independent test of the clients.

**Cause,** which has not been traced. A real program is given a pipe in place of a descriptor of another node, and paths through it are not trapped.

**Still open.** The program's node could open the folder again, once it has made sure that it is the same one. No fix has been tried.

`program-uses-a-folder-that-its-script-opened-on-another-node` shows it, and is expected to fail.
