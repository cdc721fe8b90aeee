# core-1005: `vp ps` on a full farm got the asked node declared dead

**Found by** an independent test of the core. With 800,000 processes, three listings held one turn for 6 s.

**Cause.** Rows were gathered in one growing vector, and then sorted, checked, encoded and freed in one step. A relay also sent the rows of all its 32 nodes as one message.

**Fix.**
- A relay passes rows on once it has 4,096, and says whose they are. So a lister that goes round it asks only the others again.
- Rows go into a `RowTally` as they come, which drops repeats and keeps an index in order.
- The census, the ordering and the freeing are `Chores`: 32,768 entries in a turn. They come after the wave has ended, so no deadline falls inside them.
- The client is sent 16,384 rows in a turn.

A merge of sorted runs was rejected by reasoning: it would keep every repeat until the end, and the census needs to look rows up.

**Tests.** `listing-of-a-full-farm-kills-no-node`. [core-1006](core-1006.md) alone might let that pass, so `LargeListing.NoMessageOrTurnHasMostOfItsRows` checks the messages and turns. Both failed without the fix. The case now has every core ([chance-6601](chance-6601.md)), and has not been shown to fail so.

**What is still one step.** A node writes down its own rows at once, since they must be of one moment. A listing of a group or session checks for orphans at once. Each is bounded by what one node or one job may hold.
The rows under way are limited to eight listings for each user and node, but are not charged to the user until they are encoded.

**Cost.** An index of 8 bytes for each row.
