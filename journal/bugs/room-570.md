# room-570: a queued frame kept to its machine after its tie had ended

It waited "on its own machine" for as long as that was full, while the others stood idle.

**Found by** an independent test of the core's promises.

**Cause.** The first refused move narrowed the frame's range for good. Any refusal did so if the frame had ties that nobody had looked at lately.

**Fix.** Only a move that is refused for a tie narrows it. The queue has the ties of such processes looked at every 2 s, and one that has none left asks the whole farm again, in its old place.
The case is `queued-frame-leaves-its-machine-once-its-tie-has-ended`.

**Cost.** One look at the files for each family that waits so, every 2 s, and less often if thousands wait.
