# What proves that a job's counts are exact

## The problem

A coordinator closed a job's record when every share that it knew of was closed. One that had just got its seat knew only of the survivors' shares.
So [short counts were called exact](bugs/clients-2300.md): a run of random faults left 6 of 940 jobs at 0 done, 0 failed and `exact`.

## Options

| Option | Against it |
|---|---|
| Keep the nodes with shares on the record | It is true only if each node's first need waits for etcd, and it adds kilobytes to each write |
| Put the notice of lost witnesses on ended jobs too | The record may be closed first. And it misses a worker that dies just after one coordinator: the newcomer never hears of it |
| Let only those who were seated at the first need close the record | A rolling restart would leave every long job's counts in doubt |
| Hand that knowledge on | One more list in a message at each change of seats |

None but the last was built.

## The choice

A coordinator or origin whose first word of a job's needs is their announcement knows every node that gets a share.
At a change of seats it names those nodes to the coordinators, which then know them too. Such a coordinator closes the record when each of those nodes has closed its share, or has an account on the record.
Anybody else may raise the counts, but leaves the record open, and an ended job whose record is open is not `exact`.

## What it does not prove

- A node that is late to learn of new coordinators may get its first share, finish it and die, having told only the old ones after they handed on.
- The first need does not wait for the record to be opened. If a job's end is stored before that, and every node that had heard of a need then dies, the job looks like one that had none.
