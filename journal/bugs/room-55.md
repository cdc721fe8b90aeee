# room-55: with few licences, one user seemed to get next to none in a day

In the simulator's day on 40 nodes with 40 licences, the worst-served of forty users got 0.00, 0.88 and 0.21 of the median user's licensed work, for seeds 1 to 3.

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

The measure was wrong, since it left out the day's first 30 frames' time. We traced both low figures. Each was a user with frames ten times the usual length, who took 8 or 12 licences in the day's first second,
held them while everyone else waited, and then paid for that. Over the whole day those two had 1.35 and 2.44 times the median user's licensed cores. That is what equal shares over time means, so the matcher is unchanged.

`farm-day` now also gives the figure for the whole day, which was 0.77 to 0.97 for seeds 1 to 6. `Day.test_every_user_gets_licences` in `tests/room/test_day.py` holds that to the same bound, for the same seeds.
It also holds the old figure to that bound, for every user who had no more than the median over the whole day.
