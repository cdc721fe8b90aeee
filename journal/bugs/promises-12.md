# promises-12: a write succeeded after `wait` had returned the pipe's last reader

Such a write brings SIGPIPE (P113). The promise check saw it succeed six times in about 2,000, in seeds 610102 to 610104. There were three causes.

- The reader was killed by node failure. That is reported at the verdict, but its node's hold is dropped only when the view has settled, since it may have passed the end on.
- The reader exited while a view had not settled. A pipe that has ever moved is then kept open for holders that the arbiter may yet name.
- By reading, a real program's exit did not wait for the close of a read end that was a proxy (K21).

**Found by** [the promise check](../promise-runs.md).

Now a home tells writers to wait, and recalls its credit, while none of a pipe's known readers lives. A real program at the home writes to the kernel unseen, and to hold back its `wait` instead could break the 10 s of promise 5.
So when it collects a child that node failure killed, and holds the write end of such a pipe, it adds the filter that traps all its writes, and those to that pipe wait.
An agent gives back closed read ends before it tells of an exit, and a program's exit is reported once their homes have answered.

The cases are `write-after-wait-finds-its-lost-reader-gone`, `write-after-wait-finds-its-lost-reader-gone-while-a-node-is-silent` and `write-after-wait-finds-its-reader-gone-while-a-node-is-silent`. None shows the third cause.

Cost: such a write waits until the view has settled, even if it is non-blocking. A program that has added the filter, and its descendants, keep it. Each close of a read end whose home is elsewhere is answered,
and the exits of the job's programs on that node wait for the answer. The agent's question `ListHomes` has a new field.

**Open at 5541b557.** Only the program that collects the child adds the filter. Another at the home, whose writes are not trapped and which hears of the death from that one, still writes to the kernel's pipe until the view has settled.
The case is `write-of-a-sibling-after-wait-finds-its-lost-reader-gone`. By reading, so do a program with a seccomp filter of its own, and a write by `splice`. To mend it, every such writer would have to be interrupted before the `wait` returns, which has not been tried.

The collecting program's own write can succeed too, if the reader is lost as it moves. The promise check saw that answer once in 729, in seed 740101.
We staged it with 25 programs, begun 80 ms apart, whose readers move to a node that is slowed by 200 ms and then killed. In each of four runs on daf39bc, four or five late writes were taken, all for the last readers to be lost.
None was taken when all had arrived before the kill, and on 65b4eea all 16 were. The home still counted its own hold, which it keeps for a reader whose move is not confirmed until the view has settled.
It no longer counts that hold while it keeps a copy of one of the job's processes for a dead node, if the read end has ever been in an image there. Writes to such a pipe wait for the view to settle, even if a reader does live at the home.
The case is `write-after-wait-finds-a-reader-gone-that-was-lost-as-it-moved`. By reading, the write can still succeed if the reader was moving from another node than the home, or was a real program that had begun to run, whose frozen original still has the kernel's read end.

**Weighed, and not built.** The agent could hold every program that has the write end, as it does for a move, until the doubt ends. But a held program runs no handler, so a Ctrl-C's grace could pass meanwhile.

**Mended,** in three parts.

- The home tells the job's agent of the doubt as it begins, ahead of any news of the reader's end. All of the job's programs there then stop at each call, as they do while a signal is kept back, and a write to that pipe waits.
  That needs no filter, so it holds for `splice` and under a program's own filter, handlers still run, and nothing is left afterwards.
- After a death, a node counts as a reader only once it has said that it has one. A move's source does not say so while it keeps a lost copy, or while that copy's real process has yet to end (`streams/holder/lost_copies.h`).
  The case is `write-after-wait-finds-a-program-gone-that-was-lost-between-other-nodes`.
- An independent test found a cause that needs no failure. A reader that had just moved could be reported before its source had released the end. Such an exit now waits for the source's word (`streams/holder/left_copies.h`), and so does a lock holder's.
  The case is `write-after-wait-finds-a-reader-gone-that-had-just-left-a-slow-node`.

**Rejected.** To fill the kernel's pipe would stop every writer at once, but a reader that was overlooked would take the filling for data. To break the pipe at the verdict would kill a reader that had just left the dead node.

**Cost.** A move or placement with a pipe's read end or a lock takes two more messages, which only an exit waits for.
In one run each on a busy host, 500 such shells took 0.5 s against 0.7 before, and 100 such programs 1.3 s against 1.0. The new build was at -O1, and the old at -O2.

**Not shown.** By reading, a process that has just moved could close its own read end, collect the last reader from its old node and write, all before that node has let go of its copy. A staging over a slow link, with seven timings, did not show it.

**Seen again** after these fixes, once in 612, beside a paused node: [seed 1110111](../promise-runs.md#with-lasting-work). Its record was not kept. The same work under random moves and pauses gave no such write in 2,305,
so we read for what else can hold a read end, and found two causes. The first fits what was seen, but we cannot prove that it was that one.

- *A move that is given up.* The destination restores the reader, and so holds the end, and then falls silent. The reader runs on at the source and exits. That exit now waits until the destination has let go, or is dead, and so does a lock holder's.
  The case is `write-after-wait-finds-a-reader-gone-whose-move-to-a-paused-node-was-given-up`, and `Failures.*ASlowNodeHadBegunToRestoreIt` plays it with no pause.
  To take the hold only at the commit would cost no wait, but a copy can also keep alive a hold that its node had already, or have the kernel's own end.
- *A close that reaches a former home* was answered there, before the new home knew. It is now redirected. `Failures.*AmidMovesAndAPause` failed under seed 28, and now passes under 1,500.
