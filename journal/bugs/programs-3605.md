# programs-3605: a silent node holds up all of a long `kill`

Found by an independent test of the mends to real programs.

In `vsh`, `kill $pids` reaches no later operand while an earlier one's node is silent.

**Cause.** `is_sent_in_turn` (`shell/builtins/signals.cc:159`) waits for each operand. By reading, `refuse_ended_children` also scans up to 4,096 operands again for each.

**Test.** `long-kill-reaches-healthy-nodes-while-one-is-silent`.

**Open.** It is the price of the order that [programs-2100](programs-2100.md) needs, whose wrong answer was worse. A short `kill` waits in the same way. The repeated scan has gone, and 20,000 operands took 2.9 s in one run on four nodes and three cores.

**The two cases pull against each other.** Here a later operand must act on its signal while the first has not had it. The first one's node may be cut off from the farm and not from the file server, so it could see a file that the later one's trap writes, which programs-2100 forbids. A wave would hold back only the effects that pass through the farm. No fix was built.
