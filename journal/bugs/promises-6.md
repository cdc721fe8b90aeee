# promises-6: a job's status changed after it was told

A client's link came back just as its job ended. `vp run` got all the output and gave 0, and then `vp jobs` gave 1, with "some of the job's output was lost, as its client had gone". The check of the promises met this once.

**Found by** [the promise check](../promise-runs.md).

Output that goes with a status or a move is on two nodes, and each sends it. One delivered it, and the job ended. The other was slower to find the client, learned that the job had ended, and took its spare copy for a loss.

That notice has been removed. It could be given only after the job's end, and a job does not end before its output has been delivered, or has been passed with a notice of its own ([core-60](core-60.md)).

`LostClient.ASpareCopyOfALineIsNotSaidToBeLostOnceItsJobHasEnded` in `tests/client` gave the same notice before the fix. It has no cost.

A record still takes in a notice that comes after its end, since to refuse one would hide a real loss behind status 0. Instead, whoever may have a loss to tell of holds the job's end until the notice is stored.
One source did not, which is [room-83](room-83.md). The notice of a hang-up for a silent client is given only after a look at the record has shown the job unfinished, so it can be late only if the job ends
between that look and the notice, two minutes after its client fell silent. We have not staged that.
