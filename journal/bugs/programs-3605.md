# programs-3605: a silent node holds up all of a long `kill`

Found by an independent test of the mends to real programs.

In `vsh`, `kill $pids` reaches no later operand while an earlier one's node is silent.

**Cause.** `is_sent_in_turn` (`shell/builtins/signals.cc:159`) waits for each operand. By reading, `refuse_ended_children` also scans up to 4,096 operands again for each.

**Test.** `long-kill-reaches-healthy-nodes-while-one-is-silent`.
