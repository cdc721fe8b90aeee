# streams-21: `O_NONBLOCK` that was set before a move could not be cleared after it

A moved program got a new description with the same flag. When it cleared that, the old description stayed non-blocking, and the script's next reader took
`EAGAIN` for the end.

The calls that set the flag on descriptors 0 to 2 are now trapped. A process that has set it takes it along: the description that it leaves is made blocking
again when it is frozen, and non-blocking if the move is given up.

Test: the case `restored-blocking-mode-survives-a-move`. Cost: a trap for each such call. A relative that stays behind sees the flag cleared at the move, and
not at the program's end.

**Still open.** The flag is not shared between nodes, and one that was set through a higher descriptor stays behind.
The case `blocking-mode-of-a-higher-descriptor-survives-a-move` shows it.

A user sees: a pipe stays non-blocking for its next reader if a program set that mode through a descriptor above 2 and was moved before it restored it.
