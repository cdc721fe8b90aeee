# core-76: an orphan went to the farther of two subreapers that had begun at once

The simulator found it once its model knew subreapers. A new subreaper told its descendants how many it had above itself, which was too few while one above was still spreading its own news.

**Found by** the simulator's random schedules.

Each parent now passes on its whole list, and a child merges that with its own. It has no cost.

`vpsim random --subreapers` showed it once in 25,000 schedules. In the scenario `subreapers-cross` the two messages cross because a process between moves. The plant `subreaper-placed-by-count` puts the bug back.
