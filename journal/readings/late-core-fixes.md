# A reading of the fixes that the second readings made

Somebody who wrote none of them read the changes since 8a7372aa to the core, membership, the daemon, the shell and the agent, and the handing over of a job to `vp attach`. Those to files and logs were left to another reading.

## What broke

None of those fixes. Two remainders that SECURITY.md admitted were staged, and are open:

- [security-83](../bugs/security-83.md), by an ACL, by `openat2`, and by a frame that gave up root.
- [core-90](../bugs/core-90.md): such a frame's far writes are root's, so a setuid file stays setuid. Quotas were not staged, and nor was what the job's notices tell it of root's names in `/tmp`.

## What was tried, and held

- A program that polls its output only for a hang-up, in a detached job, in a pipeline, and with its client stopped. It saw no false hang-up, and neither its exit nor its parent waited for the client. With the client stopped, each run took 0.27 s.
- `vp migrate` of PID 1 is refused as before.
- The cases of promises-10, promises-11, programs-75, terminal-80 and room-83 passed six times each.

Once a poll has seen that the job's reader has gone, it goes on saying so after `vp attach`, though writes reach the new client. On Linux a pipe's reader never comes back either.

## What was only read

- The count of orphans ([membership-81](../bugs/membership-81.md)) stays in step. A departed copy keeps its presence and its parent until it is let go, and the first process is withdrawn only after its count is taken back.
- `getppid` asks again only after an answer from another node, or after its parent has changed, so it cannot recurse.
- A broken invariant aborts, so the guards of [security-84](../bugs/security-84.md) hide none from a test.
- The question of [room-83](../bugs/room-83.md) is a fair one, since the agent empties its conduit before each message. But an agent that stalls for 2 s between a program's own exit and its last word about it
  also costs the job its status 0, with a notice that says "killed". That was not staged.
- A client that is being replaced is forgotten when its connection ends, and each wait of the handing over has a limit.

## Tests that had been changed

- **`sim/model/world.cc`, and `surely_in_since` in `groups.cc`,** let a lost child be in its old group for a call that overlaps its parent's `setpgid`. Before, that call had to be still unanswered.
  This is looser, and right: a call may take effect at any moment while it is under way. It applies only to a process whose node has died.
- **`end_setpgid`** no longer rules out the new group when a call fails for a child that was reported lost. The first try may have taken effect, so that is right too. The refusal itself is judged as before.
- **`maybe_allowed`** is stricter: a lost child's `setpgid` must now name a group that may exist.
- **`sim/model/adoptions.cc`** skips only parents with no subreaper at or above them. What it then leaves unset is an excuse, so it is no looser.
- **`tests/faults/record.py`** and **`tests/room/test_day.py`** are stricter. `liar_test`, `selftest.py` and the unit tests only gained checks, and `memory_files.cc`, `file_server.sh`, `farm.py` and `open_bugs.py` changed only their set-up.
- **The plant `half-connected-admitted`** was taken out because nothing caught it. So nothing shows that `sim.sick_node` can fail, as [the earlier reading](core.md) says.
