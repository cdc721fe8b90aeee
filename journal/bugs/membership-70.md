# membership-70: a root without capabilities got them back from outside the daemon's PID namespace

**How it showed.** The daemon ran in a PID namespace of its own. A caller outside it, with root's ID and no capability, ran `cat` on another user's private file (K38).

**Found by** the authors of version 0.2.0, who recorded it as a limit. An independent review of that version (f0d7619) listed it.

**Cause.** The daemon cannot inspect such a caller, and took it for a true root.

**Fix.** It is refused, and told why.

**Test.** `root-without-capabilities-gains-none-from-another-pid-namespace`.

**Cost.** A true root must enter that namespace, or use a ticket or another account.

**Why that cost is kept.** A confined root that shares the daemon's files could read the secret anyway, as its owner. But the socket is abstract, so a container that shares only the machine's network reaches it too.
Before the fix, a root with no capability in such a container, to which the secret was hidden, ran a job as true root outside it: `root-in-a-container-beside-the-daemons-gains-nothing`.
That is worse than a refusal which names its remedy. The daemon cannot tell the two callers apart, since the kernel gives it the same IDs for both and no PID.

**The rest of K38, and K35 and K39,** were read and not staged.

- A user can take the port or socket name of a node that is stopped, as of any service on Linux. The daemon fails aloud, and no living node or job is harmed. A port below 1024 cannot be taken.
- Without `CAP_SYS_RESOURCE`, Linux gives the daemon no way to hold its programs' `oom_score_adj` above its own. The packaged service has it. Limits for each account are Linux's rule too.
- A daemon that gets no processor for 4 s (K35) sends what a crashed one sends, and a crash must be reported within 10 s. Heartbeats from a thread of their own would renew the lease of a daemon that has stopped serving.
  That a job cannot cause this is the matter of the cases in `neighbours/` and `holes/`.
- Revocation (K39) is promised to void tickets, and not to end jobs, which `vp kill` does. A program that has escaped its tracer and its group is one of its user's own on that machine, and has no way left to vproc's pipes or signals.
