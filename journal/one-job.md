# A job through its attempts: one state, one gate, and orders as they were typed

## The problem

Independent tests of 0.4.0 found about twenty ways in which a job's later attempt was not the job that its user had asked for ([jobs-9201](bugs/jobs-9201.md) to [jobs-9225](bugs/jobs-9225.md)). Most gave status 0.
A review of the design had named the causes. Nine files worked out a job's state from flags, two of them with a wall clock. First, queued, automatic and resumed attempts were each begun in their own place, with their own checks. And an order was resolved against what one attempt had left.

Only the chosen designs were built. The others were weighed by reading, so they have no numbers.

## What was decided

| Question | Chosen | Not chosen, and why |
|---|---|---|
| Where is the state? | `JobRecord::state`, a function of stored fields alone | A stored enum. Records merge in any order, and `vp resume` and SIGCONT take a job back, so it would need a revision and one writer |
| Who gives a client up? | The first coordinator, on the record. The client's node stores the successor and then reads, so one of the two always sees the other | To have the first coordinator begin a client's attempts too. They need the client's connection |
| Which job of a name is the latest? | An ordinal from the coordinator that first writes the record: one more than any that it has seen | The count of etcd's writes, which goes back with the store while coordinators keep their records. To prefer the unfinished job, which changes a name's meaning when that ends |
| Who copies the script at a resume? | The attempt's first shell, as the job's user. `vp resume` waits for the copy's name on the record | `vp resume` itself. An operator, or a user on another machine, may not see the file |
| What is a redo? | The layer or the range as typed, with a step | The needs of all attempts. After a power cut the history lacks some that have receipts |
| How is `render.2~2` told from `render.2`? | By its first `-o`, which both the history and the need have | By counting namesakes in the needs. They are queued on many nodes, in no one order |
| How does a record stay for a queued job? | It is passed over at expiry, and counts against the waiting job's user | To count it as its owner's unfinished job. Another user could then use up that allowance |
| A lock on the script's own file | The file, for an open while a copy is open, or at a `flock` by the interpreter | The file whenever it is unchanged. Python opens its script twice, and would race with an edit |

A skip is not kept as it was typed. A need that is queued later would have to look for it in the job's first attempt too, which costs every frame a call to the file server. So `vp skip` gives 1 for frames that it has not reached.

## Wrong guesses

- The other eye's frame was put down to the name of the mark. With that mended the case still failed: `vp skip` chose its needs anew while it waited, and took the namesake as soon as that was queued.
- A requeued frame's replacement first removed its checkpoint and then asked for room. It lost its turn to the next frame meanwhile. It now does that in the queue.
- The client's report on its stdout was a new request, which a client with a lapsed ticket could not make ([fixes-10001](bugs/fixes-10001.md)).
- This round's new fields took a coordinator's growth for 1,000 records to 2,100 KiB, against a bound of 2,048. With six rare parts on the heap it was 1,804 to 1,852 KiB in four runs.

## What it costs

The median of 21 calls on three nodes, in three alternating runs, on a machine that was busy with other work. So only the first row shows a difference.

| | 0.4.0 | Now |
|---|--:|--:|
| `vp resume` of a script | 24, 21, 20 ms | 29, 30, 32 ms |
| `vp run -c :` | 33, 17, 18 ms | 32, 20, 41 ms |
| `vp run --detach` | 106, 30, 47 ms | 19, 29, 24 ms |
| `vp kill -s USR1 --job` | 23, 11, 10 ms | 12, 11, 9 ms |

A redo of 200 trivial frames, from `vp resume` to the end of `vp wait`, took 551 to 596 ms and now 583 to 619 ms, in three runs each.

## The model

`tests/jobs` draws 30 steps for each seed: submissions, resumes with and without redos, skips, kills, edits and crashes, on seven nodes whose clocks differ by up to an hour. Its model knows only what users have asked for. 800 seeds passed.
Its one failure was the simulator's: a stamp of raw bytes began with the mark of an error. It has only detached jobs, and no overlap, requeue or `--after-any`.

| Plant | Caught at seed |
|---|--:|
| `name-goes-by-clocks`, `name-goes-by-attempts`, `redo-ends-with-its-attempt` | 1 |
| `script-is-read-again` | 2 |
| `skip-takes-both-eyes` | 3 |
| `lost-work-loses-script` | 9 |
| `resume-forgets-after` | 11 |

## What is left

An attempt's output is still not kept apart from the others' ([clients-3007](bugs/clients-3007.md), [clients-2101](bugs/clients-2101.md), [jobs-9227](bugs/jobs-9227.md)). That was not tried. Nor was it tried to tell which frames of a layer a redo has missed ([jobs-9226](bugs/jobs-9226.md)).
