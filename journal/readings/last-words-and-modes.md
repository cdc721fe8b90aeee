# An attack on the fixes to last words, modes, pastes, closed outputs and echoed signals

Somebody who wrote none of these five fixes read them, and ran the real programs at 731a9548 and at ccae3505, the build from before them.

## What broke

**[core-460](../bugs/core-460.md) is only partly fixed.** We took its case, and added three parents that each lose a child with the client's second node, and say so.
Their lines reach the new gateway first and wait for the next verdict, and the report of the earlier death waits behind them. It came after 12.6 to 13.0 s in six runs of six, and as late in the earlier build.
If those parents are silent, the case passes. A job that merely prints all the time did not show this: its report came after 9.6 to 10.1 s, as it does without printing.

**[streams-590](../bugs/streams-590.md) brought a hang.** With `vp run shot >log`, a frame that only prints now waits while its own machine's mount of that file's server is stalled, though only the client writes the file, and the client's mount is well.
Programs call `fstat` on their stdout before they first write, and the agent now looks the file up for each such call. The earlier build went on. Ctrl-C still ends the job, and it goes on when the mount does.
The fix's traps are also dear on a cluster of one machine. With output to a file, in one run each, a `find` by size over `/usr/include` took 3.8 s and not 0.14 s, and a Python program that tests 11,520 names took 1.6 s and not 0.15 s.

**[shell-589](../bugs/shell-589.md) ignores `stty noflsh`.** Ctrl-Z discards the rest of a paste even then. Bash and the earlier build run it.

## What held

- No dead process's line followed the report of its death. We varied the case of [core-16](../bugs/core-16.md) in five ways, with a death before it, a death after it, and a pause of the node that holds the line. The line always came, and came first.
  We did not stage a move that arrives from a node already declared dead, where the message that takes back a node's assurance races with a gateway's question.
- `stat` and `fstat` from two threads under a 2 ms timer signal gave the right mode and no error, on the client's file and on another node's. `cp`, `tee`, `sort -o`, `dd`, `tar`, `gcc -o` and `test -ef` treated `/dev/stdout` as before.
- In fifteen other pastes, with Ctrl-Z, Ctrl-\\, `fg`, `bg`, `stty` and flushes of either queue, `vp shell` ran the lines that were meant for it, and discarded those that bash discards.
- [clients-555](../bugs/clients-555.md): a script with pipes, substitutions, a here-document and a move gave the same results as in dash, under six ways of closing the standard descriptors, with and without `--retry`. The launch's variable did not reach the job.
- [clients-558](../bugs/clients-558.md): one `kill` left the job its grace under `timeout`, `timeout --foreground` and two plain `timeout`s, and a second one a second later ended it.
  Under `timeout 100 timeout --foreground 90`, one `kill` of the group skipped the grace in one run of two. That was not repeated, or tried in the earlier build.

## The tests

The five cases of the four smaller fixes fail in the earlier build, and passed six times of six in the new one.
`reconnected-client-hears-of-a-death-amid-other-failures` is no longer expected to fail. In 48 runs, six at a time on four cores, its report came after 6.6 to 7.1 s in 42, and after 9.6 to 10.1 s in 6. The case can fail from 11 s on, so its margin is about a second.
The one older case that 731a9548 changes, `user-who-takes-the-watchers-name-kills-no-node`, gains a check and is stricter.
