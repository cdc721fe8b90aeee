# core-74: a listing left out a zombie that was on its way to a subreaper

The simulator found it, with no fault, once its model knew subreapers. A parent that ends takes its zombies out of its table, and a listing did not wait for them to arrive.

**Found by** the simulator's random schedules.

Such a zombie now counts as an exit that is in flight. The scenario is `listed-on-its-way`. A listing may wait one round trip more.
