# The journal

One file for each decision: the problem, what we tried, what we chose, and what went wrong.

Five hashes name releases: f0d7619 is 0.2.0, 2262ee74 its fixes, 949b455b is 0.3.0, 9c80b441 its fixes, and cf83a5f4 is 0.4.0. Other hashes name working builds, and most of those between 9c80b441 and cf83a5f4 were not kept.
*The brief* and *the contract* are the requirements to which vproc was written, and [the promises](../docs/promises.md) state them. *A review* is a study of one area, with its own measurements, made before that area was changed.

[`paths/`](paths) has the code of designs that were tried and not kept, as patches. Each is linked from the entry that weighs it, and may no longer apply.

[Compiling a folder's sources together](build-time.md) says why the build is in groups.
[Tiers of tests](test-tiers.md) says why most cases share their cores.

## The core

- [What we kept from OpenSSI's layering, and what we changed](layering.md)
- [Untying the core: layers, events and assertions](core-layers.md)
- [Resend in one place, and recover at one barrier](reliable-post.md)
- [Tracking by claims](tracking.md)
- [Group signals: waves, with the marks kept by node](waves.md)
- [Forty Ctrl-Cs at once](many-waves.md)
- [Whom a number means](bare-numbers.md)
- [Moves: the parent records the intent](moves.md)
- [Moves of one process take turns](move-turns.md)
- [One /tmp for the farm](one-tmp.md), and [the tests that it retired](retired/one-tmp.md)
- [Shared folders are declared](shared-folders.md), and [a workstation's job has a jury](jury.md)
- [Ties: things that exist on one machine only](ties.md)
- [A local place is the submitting machine's](local-places.md)
- [A draining node is closed, and then sealed](closed-and-sealed.md)
- [Exact shared files on NFS: epochs](epochs.md), and [the tests that changed](retired/epochs.md)
- [One table of what passes news](news-table.md)
- [Late writes: a machine fences itself from the file server](late-writes.md)
- [Kept frames: a frame outlives its node](kept-frames.md)
- [Orphaned groups: the stopped member remembers](orphaned-groups.md)
- [Groups that empty, and are founded again](changing-groups.md)
- [A parent that was lost: ask only when someone looks](lost-parents.md)
- [Answers without a settled view](settling.md), and [the tests that changed](retired/settling.md)
- [One roll call for each view, and what else a slow farm must not do](roll-call.md)
- [Named hand-offs](named-hand-offs.md)
- [The prompt beside a silent machine](silent-ctrl-c.md)
- [Keeping each wave among the nodes of its job](prefaces.md)
- [4,000 nodes that keep failing](largest-farm.md)
- [The end of a job needs no fan-in](job-end.md)

## Membership and jobs

- [Leases and verdicts](leases.md)
- [Machines that come and go](changing-farm.md)
- [A busy node is not a dead one](busy-nodes.md)
- [A node with heartbeats but no data path](data-paths.md)
- [A daemon that dies on a living machine, and the length of the lease](obituaries.md)
- [An etcd member cannot know that its disk is old](old-disks.md)
- [Founding and restoring etcd are commands](restoring-etcd.md)
- [When to tell a client that its job has ended](job-status.md)
- [A stored format that can grow, and an upgrade with no option](stored-format.md), and [the tests that changed](retired/ledger.md)
- [The ledger works in terms, and waits for no settled view](ledger-terms.md)
- [Queued work waits, and stays with its script](queued-work.md), and [the tests that changed](retired/queued-work.md)
- [Receipts: not rendering a finished frame twice](receipts.md)
- [A shot in one line](one-line-shots.md)
- [Beginning the next attempt beside the last one's frames](overlapping-attempts.md)
- [A frame's attempts, descriptors and checkpoints: rules in place of guesses](frames.md)
- [Held frames, requeue, skip and redo](held-frames.md)
- [A job's next attempt: running frames finish first, and `vp resume`](next-attempts.md)
- [When a need is finished](finished-needs.md)
- [Lost work, and one source for "stopped"](lost-work.md)
- [A detached job's script and input](submitted-files.md)
- [The history of frames](history.md), and [a shot's status](shot-status.md)
- [A night's render, compressed](night.md)
- [Machines that differ from their job's](unlike-machines.md)
- [What a call on a path costs](unseen-looks.md)
- [Comparing machines without asking about each file](marks.md)
- [What vproc costs a program, against 2262ee74](cost-to-programs.md)
- [A shot that bash launches, and POV-Ray's macros](launching-needs.md)
- [The programs that the code still knows by name](programs-by-name.md)
- [A grace that stops for a silent node](grace.md)
- [The client: a short path, and a node that may vanish](client.md)
- [A late node is sent less, and is not taken for dead](brakes.md)
- [A restore begins a new cluster](restores-begin-a-cluster.md)
- [One verdict for a frame](whole-pictures.md)
- [A job through its attempts: one state, one gate, and orders as they were typed](one-job.md)
- [Listings of one moment](listings-of-one-moment.md)
- [The add-on renders the same, or refuses](add-on-renders-the-same-or-refuses.md)

## The shell

- [A shell that can stop anywhere: start the instruction over](shell-steps.md)
- [A child takes only the variables that it could read](shell-forks.md)
- [How we know that it is `sh`](shell-conformance.md)
- [Why vsh is two processes](vsh-front.md)

## Streams

- [Reads and writes that never wait at the home](stream-calls.md)
- [Knowing when a pipe has no writer left](stream-holders.md)
- [Files and pipes that outlive their homes](lost-homes.md)
- [Files that are redirected to `vp run`](redirected-files.md), and [the tests that changed](retired/streams.md)
- [`vp run render >log` on another machine](far-client-files.md)
- [One keeper for each log](log-keepers.md)
- [Why a far append took 25 ms](slow-appends.md)
- [Output that does not wait, and input that is lent](write-behind.md)

## Real programs

- [Users' work: separate processes, or threads in the daemon?](agents.md)
- [Signals to real programs, and freezing them](native-signals.md)
- [Moving a renderer that holds a licence connection](licence-connections.md)
- [How a real program reaches a stream on another node](native-streams.md)
- [What a trapped read costs](native-traps.md)
- [What it costs to start, fork and stop real programs on a farm](starts-and-stops.md)
- [Work that forks and threads did for nothing](wasted-forks.md)
- [Leaving a shell's pipe to the kernel](native-pipes.md)
- [Real programs that read and write a great deal](native-bulk.md)
- [Busy streams between nodes, with no trap](conduits.md)
- [Trapping reads and writes by descriptor number](watched-numbers.md)
- [Giving a program its own log](own-files.md)
- [Pumps that are plugged when idle](pumps.md)
- [A loan for programs that read a byte at a time](small-reads.md)
- [Rules in place of guesses about signals, first lines and moves](programs-by-rule.md)
- [Moving a real program](native-moves.md)
- [getpid, and a program that signals itself](own-answers.md)
- [Subreapers and pidfds across nodes](subreapers.md)
- [Moving event loops, timers and files that have no name](more-that-moves.md)
- [Copying memory ahead while a program runs](copying-ahead.md)
- [Seats: spreading a shot however it is written, and `make -j`](seats.md)
- [Real programs in the job's agent](native-in-the-agent.md)
- [Mutexes that name their owner](native-mutexes.md)
- [Small wrong answers to real programs, and saying what cannot work](native-answers.md)
- [Files and sockets of another node](distant-files.md)
- [Starting and stopping 10,000 real programs](native-launch-and-stop.md)
- [Kept frames: how the keeper sees each look at a path](watching-kept-frames.md)
- [A handler is charged only with its own time](handlers-own-time.md)

## Speed

- [The baseline, and the result against it](baseline.md)
- [The last run of every benchmark](full-benchmark.md)
- [The figures and checks of version 0.2.0](release-figures.md)
- [The checks of versions 0.3.0 and 0.4.0](release-checks.md)
- [A thousand nodes on one machine: where the time went](one-machine.md)
- [The second pass at Ctrl-C](cold-wakeups.md)
- [What every job pays: the commit, and vp's start and exit](fixed-tail.md)
- [Writing behind to pipes, and loans from pipes and files](pipes-behind.md)
- [Scripts that are not the main job](other-shapes.md)
- [What a real frame costs](real-frames.md)
- [A grid, so that a job meets no cold connection](grid.md)
- [Fewer crossings and packets among 1,000 machines](fewer-packets.md)
- [A Ctrl-C without its housekeeping](hushed-ctrl-c.md)
- [Costs that only a farm pays](costs-of-a-farm.md)
- [One connection for each pair of machines](gateways.md)
- [The commit of a job's status, in four crossings](shorter-commit.md)
- [The flight recorder](flight-recorder.md)
- [The main job on forty machines, and the length of the lease](farm-figures.md)
- [On fifty machines](real-machines.md)
- [The main job on a farm: a second pass, failures at Ctrl-C, and 160 machines](farm-second-pass.md)
- [Placement: how long a run?](placement.md)
- [The balancer and the drain](balancer.md)
- [Silence causes a probe, never a resend](links.md)
- [Sockets, keys and the event loop](transport.md)
- [Giving memory back](trimming.md)
- [Two KiB a process](memory.md)
- [What the coordinators' memory held](coordinator-memory.md)
- [No script or client takes a node: turns, shares and limits](turns-and-limits.md)
- [Tickets, root, and changing the secret](access.md)
- [Large shells beside small jobs: images in pieces, and rests](large-shells.md)
- [Room: who matches waiting work to free room](room.md)
- [The matcher keeps its books through views](matcher-tenure.md), and [the tests that changed](retired/matcher.md)
- [Steering: priorities, limits and accounts](steering.md)
- [Devices](devices.md)
- [Sick machines, and retries elsewhere](sick-machines.md)
- [Ending a need: timeouts, eviction, deadlines and what a frame leaves](eviction.md)
- [Parking: setting a frame aside, and going on with it elsewhere](parking.md)
- [Four thousand nodes](four-thousand-nodes.md)
- [Where the main job's time goes](where-the-time-goes.md)
- [The main job with each node a machine of its own](scattered-farm.md)
- [A slow farm must not make itself slower](overload.md)
- [A verdict on one job, and a later verdict on its node](job-verdicts.md)
- [What a campaign costs](campaign-cost.md)
- [Machines that lose packets](lossy-links.md)
- [Two scans that grew with the square of the queue](long-queues.md)
- [The farm while nodes come and go](turnover.md)
- [Cores as a weight, with no cgroup](cores-as-a-weight.md)

## Checking

- [The simulator, and what it found](simulator.md)
- [What the model excused, and fixes that had no test](excuses.md)
- [Notices: what a job's status does not show](notices.md)
- [A job's own /proc](proc.md)
- [A job does not hang on an artist's machine](artists-machine.md)
- [One build for Debian and Rocky](packages.md)
- [Separate machines on one host](rig.md)
- [Real NFS, and imitations that tell the truth](real-nfs.md)
- [What the running system got wrong](faults-found.md)
- [Floods, and other things that the main job never does](floods.md)
- [The promises, checked from outside](promise-check.md)
- [Twenty programs, tried by somebody else](twenty-programs.md)
- [A reading of the tree, and a newcomer's first hour](review.md)
- [Ordinary nights and large failures at 9c80b441](ordinary-nights.md)
- [A studio's tasks, tried again](studio-trial.md)
- [Counting frames, running a job again, and limits on memory](progress.md)
- [What proves that a job's counts are exact](proof-of-counts.md)
- [Runs of the check of every promise](promise-runs.md)
- [The long runs after the fixes](long-runs.md)

## Bugs

- [Checks of the mends to 0.3.0](mends-checked.md)
- [Independent tests of 0.4.0 and its fixes](tests-of-the-fixes-to-040.md), and [a second reading of the changed tests](readings/tests-changed-for-the-fixes-to-040.md)
- [Bugs that are the same on Linux, or have no fix](same-on-linux.md)
- [Cases that held each other up](chance-failures.md)
- [One file for each bug](bugs): how it showed, its cause, its fix and its test
- [Second readings](readings): what was tried against the fixes, and whether changed tests are as strict as before
- [What the fixes cost](cost-of-fixes.md)
- [The limits that version 0.2.0 admitted](admitted-limits.md), and what became of each
- [Bugs that became stated limits](retired/stated-limits.md)
- [The small changes of 0.3.0, and of the fixes before it](small-changes.md)
