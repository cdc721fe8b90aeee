# One keeper for each log

**Problem.** On NFS an append goes to the size that its machine has cached, so one kernel must make all of a log's appends. Keepers were listed by the machine where a job was typed, and by inode.
So jobs from two machines had two keepers and lost lines ([files-505](bugs/files-505.md)), and unrelated files with one number shared a keeper ([streams-155](bugs/streams-155.md)).

## What a log is called

| Key | Verdict |
|---|---|
| The inode alone | Joins strangers, who then wait for each other's nodes |
| The path | A log has many, and is renamed while in use |
| Device and inode | Each machine numbers its mounts itself |
| The server's file handle | FUSE has none, and NFS 3 and 4 may differ |
| The mount's path and the inode | **Chosen.** But a bind mount gives one file a second name |

So two names with one inode also count as one file if their handles, or their births on one volume, are equal. FUSE has neither, and a first version lost lines through a bind mount there. So all mounts of one FUSE program count as one volume, and strangers with one inode on two of them still share a keeper.

## Who lists the keepers

| Registrar | Verdict |
|---|---|
| Any node, by a hash | Every death gives every node new keys, and each must then call all the others: 2N² messages |
| The keeper itself, by a hash | A frame's own log would leave its machine, and depend on a node that has nothing to do with it |
| A coordinator, by the inode | **Chosen.** It changes seldom |

The table used to be emptied in every view, and no keeper was named until the view had settled. Now it lasts while the coordinators stay and the registrar skips no view.
A keeper never passes a log on by itself, so a dead one's logs are free at its verdict, and one muster fills a new table. This is reasoned, and has no model.

**Promise 7.** A job now waits for another job's node only if both append to the same file, and so share the cause. Each opening is made at the keeper by its own job's agent, with its own user's rights.

**The client** is no keeper, and may be on a machine with no node. So [the job opens `>>log` itself](redirected-files.md), and the rule that put such a keeper beside the client is gone.
