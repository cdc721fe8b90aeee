# Held frames, requeue, skip and redo

**Problem.** Tried as a studio would, a frame that had used its retries could be neither tried again nor given up until the rest of its shot had ended. A wrangler does both all night.

**Choice.** They are states and events of `frames::Attempts`, so the simulator runs them under faults (`AttemptsUnderFaults.HeldNeedsWaitForTheirOrders`). None of the options below was measured: they were weighed by what each does in a failure.

| Question | Chosen | Rejected |
|---|---|---|
| Who is held? | The `need --retry` process, which stays with its script. Its streams are put back first, so a frame that is listed as held can be requeued | The failed attempt, which would have to leave its room and machine |
| Who hears an order? | The process that ran `need`, first. It then ends its attempt, and knows what to make of any status | The attempt, which may end or be lost before its parent knows why |
| A success that crosses an order | A requeue runs it again, since the scene may just have been mended. A skip leaves it done | |
| Signals for a held need | It takes back its first dispositions, so the core treats it as it does a queued one | A second copy of those rules in the need |
| Where is a skip kept? | In a file beside the receipts, named by the command and its inputs' stamps. `vp skip` returns only once the history has the frame as skipped, which follows that | The job's record, which 20,000 frames would outgrow |
| The notice of a skip | One for each `vp skip`, whose text is in the file | One for each frame. A job has room for 16, and a full set makes its counts inexact |
| `--redo` | The job keeps a list of ranges. A need's digest includes how many of them name it, so its receipt, checkpoint and mark all lapse at once | To remove those files. An attempt that was lost before it came to the frame would lose the redo in silence |
| What is in that list? | Ranges that the client has resolved | The words as typed. Each need would parse them, and `beauty.1-100000` takes milliseconds |

**Cost.** From a job's second attempt on, each named need that has no receipt stamps its inputs and looks for a mark.

**What the simulator found.** One `vp requeue` could restart a frame twice, in about one seed in 200. The courier sent a second copy round a silent node, and the need had moved meanwhile.
With that mended, one seed in some thousands still failed: the node that had served the order died after the need had left it, and the order was sent again. Such a requeue now gives 75, since nobody can tell whether it was taken. A skip may be repeated freely.
