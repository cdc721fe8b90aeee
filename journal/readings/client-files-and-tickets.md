# An attack on the fixes to a client's files, hang-ups and tickets

Somebody who had not written them read the fixes for clients-262, core-301, clients-409, clients-540 to clients-550, clients-554 to clients-557, clients-603 and programs-520, and tried to break them on the real programs.
The older build that they were compared with is that of commit ccae3505. This page tells what was so at commit 54166b87, or shortly before it.

## What broke

Each of these repeated, and passed without its trigger. The first four do not happen on the older build.

1. **A retry cut another writer's line out of a file opened with `>>`** ([clients-548](../bugs/clients-548.md)), and every job gave 0. The client takes a file that has grown by just what it wrote for one that nobody else has written.
   That is false once another client has cut the file back and its next attempt has written the same bytes again, as when two shots that share a log each lose a node.
   A line is also lost if it is appended between the client's look at the size and its cut. That was shown by delaying the cut, as a slow file server would.
2. **A handler for SIGHUP no longer saved its work after the client had been killed** ([clients-546](../bugs/clients-546.md)). A Python handler that first printed a line to stderr died of `EIO`; the fix names that as its cost.
   A trap that read its input waited for SIGKILL, even if that input was `/dev/null` and the job had already seen its end.
3. **The ticket of a job that had ended still opened connections after a revocation** ([core-301](../bugs/core-301.md)). A thief who had run one job took all 2,000 of the user's connections to each node, and the user's own `vp run` gave 75.
4. **A read that began while a job was hung up was not woken by `vp attach`** (clients-546). It matters only with a long grace.
5. **One `kill` of the group of `timeout 100 vp run shot` could still cost the job its grace** ([clients-603](../bugs/clients-603.md)). The client then gets three signals, and drops only one. It took forced scheduling, and did not happen in 40 plain runs.
6. **`echo "$line" && rm part` still removed the part when the reader of the client's pipe had gone** ([clients-555](../bugs/clients-555.md)). A builtin whose status is tested waits only for a file.

## What clients-262 costs

With stdout redirected to a file, on a busy machine and in one run each, `seq 3000000` on another node took 5.4 s where it had taken 0.3 s, and 30,000 unbuffered lines from Python took 23.6 s where they had taken 0.2 s.
In return, writes that met a timer's signal or had `O_NONBLOCK` were all whole, where the older build failed or shortened many.

## What held

- Eight writers on four machines, half of them shells that kept moving, wrote to a workstation's file while the client was sent SIGTSTP and SIGCONT, its node was killed, and another was drained. Every line came once, and in its writer's order.
- Under `nohup`, a job ignored SIGHUP after a move, from a workstation, when detached, and in a second attempt. The entry that carries the mask did not appear in the job's environment, and a forged one did not keep SIGKILL away.
- A slow terminal that the client may not open got all of 100,000 lines while another process waited for a key there.
- `/dev/full`, `| head`, `timeout`, and `vp logs` of a file in `/tmp` behaved as before.
- Detached scripts of seven kinds, from a farm's machine and from a workstation, ran their own text, and the shells that they started ran theirs.

## The tests

Twenty-four cases of these fixes failed on the older build, and passed at least four times each on the new. That of clients-603 also passed beside three busy loops on its core.
The tests that existed are as strict as before. Most only gained new parts, and that of stored records takes one more field off its old record, which that release did not have.

## Not tried

A job's ticket during a change of the secret, the keeper of a client's log (clients-543) under node failure, and the changes to the Python client were only read.
