# room-55: with few licences, one user can get next to none in a day

In the simulator's day on 40 nodes with 40 licences, the worst-served of forty users got 0.03, 0.19 and 0.83 of the median user's licensed work, for seeds 1 to 3.
[The journal of room](../room.md#short-licences) guesses that such a user is paying for one wide, long frame.

**Still open.** Nobody has traced it, and no fix has been tried. `Day.test_every_user_gets_licences` in `tests/room/test_day.py` is expected to fail.

A user sees: when forty users share few licences, one of them can get next to none for a hundred frames' time.
