# A reading of the change that spares a program at home the checks against its home

The change is the last paragraph of [files-22](../bugs/files-22.md). An agent that has once been told that its process is at home no longer looks for planted names, and no longer asks who may use home's file.
Somebody who did not write it read it, and tried to break it. Nothing broke.

## What held

- **The mark cannot outlast its truth.** It is kept in the agent's record of one process. A move, a placement and a fork each make a new record, and no image or blueprint has the mark.
  A process's home changes only by the `migrate` builtin, which makes it the machine that the process is on.
- **Nothing else sets it.** Only `keep_private` asks home's questions with `only_asks`. The questions about locks have that flag too, but go another way, and cannot be refused like this.
- **At home both checks did nothing.** The daemon allowed every name there, and described no file.
- It was staged as `program-that-was-at-home-reads-no-planted-file-after-a-move`. A program gets the mark, is moved, and then reads a name that another user has planted, or rewrites a private file. It is checked both times.

## One difference, found by reading

The walk that is now left out also noted a local name that an `open` missed through a link in a shared folder. A marked program's miss is no longer noted.
So if it then writes that name, and the file is later brought to another machine, it replaces one of that name there, where the two would have clashed.
That needs a parent that is away, and a sibling there that wrote the same name meanwhile. On one machine two siblings that each miss a name and then write it end in the same way, so it was not taken for a bug. It was not staged.
