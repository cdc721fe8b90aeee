# A workstation's job has a jury

A job's model is the machine where it was submitted. A workstation is none, so the model was whichever machine took the job. With one stale machine of four, one job in four rendered with the old renderer,
passed over the three sound machines, and gave 0.

| Option | |
|---|---|
| Ask the workstation | It may be switched off under a detached job, and often has other software than the farm |
| Choose a sound model at the start | Nobody knows yet which files the job will read |
| A digest of listed software on each node, as a review proposed | It needs a setting, and one odd file costs the whole machine |
| Ask a few machines about each file | Chosen |

Each machine asks two others, which settles the usual case with twice the messages of a model. At any dissent it asks up to seven, and the largest group wins. It must be the largest group, and not "more differ than agree":
if each machine has its own version, all would pass themselves over. Marks count only if two other machines give the same.

If a share p of the machines is stale in the same way, one of those passes with a chance of about p squared. The cost is that such a job's first machine compares too, so its looks are trapped there. That was not measured.

The two are asked together, and at a dissent all the rest. At first they were asked in turn, and on 40 hosts [a script's first line](hushed-ctrl-c.md#with-both-farms-up-the-hush-gains-nothing) came after 126 ms. It now takes 77, and 40 if nobody is asked.
