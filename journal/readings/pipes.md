# A reading of the fixes to pipes, lapsed tickets, killed clients and vfork

It covers promises-12, 21, 22 and 23, terminal-70, streams-115 and streams-116, by someone who wrote none of them.

## Changed tests

- `Races.AReaderToldToWaitByAFormerHomeAsksTheNewOne` exposes its pipe after the holds, since a hold now assures. The race and the assertion are the same, so it is as strict.
- `SessionTest.ALapsedTicketServesOnlyItsOwnJob` keeps all its requests, and has three more. It is stricter.

## What broke

[streams-145](../bugs/streams-145.md), which is older than these fixes, [streams-146](../bugs/streams-146.md) and [terminal-145](../bugs/terminal-145.md). All are mended.
What [promises-12](../bugs/promises-12.md) does not cover now has a case, and is listed as open.

## What held when it was run

- A newcomer whose first answer is lost with the home gets no end of file. That race is now a test.
- Sixteen threads of a Python program, under a timer of 5 ms, each collected a lost reader by `waitpid` or `waitid` and then wrote. All got EPIPE, and the program could still be moved. Bash, its subshell and a later program did as on Linux.
  Both ran with their output going to the client, and to a file of their node's, when writes are not trapped.
- A killed client's job gets one SIGHUP, although two nodes now hear of it.

## Only read

- A lapsed ticket's keys stay in order, since the client sends one at a time. It can learn whether any group's number is in use, but can signal only its own job's.
- The exit of any real program of a job waits for the read ends that the job has closed on that node. So a silent home can hold up the exit of one that never had its pipe, until the verdict.
- A pipe whose only known reader was on a dead node holds its writers up until the view settles, even if a real program at the home still reads it.
- While it does, a non-blocking write that goes through the home gets EAGAIN although a poll finds room.
- The limit of 5 s counts for each `vfork` apart, and a drain believes only a third refusal.
