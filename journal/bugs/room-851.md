# room-851: a parked frame loses its place for a licence

Two frames were parked for a rush job. Afterwards a third, which had never run, got a licence ahead of one of them. **Found by** the promise check, seed 1410101, as P176.

A parked need asks for the memory that it had, so the matcher keeps it apart from the frames behind it. A claim on a licence that lies idle passes to its user's other work, and on a full farm every claim lies idle.
So the two took turns, and whichever had the claim when a core came free went first. In the simulator the parked frame lost in 7 of 14 runs.

**Mended.** A claim does not hold against earlier work of the same job, with the same cores and counts. The test is `Parking.KeepsItsPlaceForALicence...`.
