# room-701: a need that was put back is deaf to signals, and is listed as lost

A need whose program could not be started went back to the queue. If it was killed there, `vp frames` said "killed by node failure", and `vp jobs` did not count it as failed.
Staging that showed a second fault: only SIGKILL could end it. SIGTERM and Ctrl-C waited until it had room again.

**Found by** reading.

**Causes.** Only a process with room told anybody of its end. The coordinators had heard the attempt leave a node, and took it for lost on its way to another.
And the agent's word that it now takes all signals came just after its word that the program could not start. The stand-in, which had yet to be replaced, applied that to the waiting process.

**Fix.** An attempt that ends with no room is told by the path that a refused need already took, `Room::give_up`. So a need that is refused after being put back is also no longer counted twice. A stand-in does nothing more once its need is put back.
The case is `need-that-was-put-back-and-killed-is-not-listed-as-lost`.
