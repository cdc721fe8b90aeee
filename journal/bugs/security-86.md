# security-86: subshells that grew together took four times their user's memory

`subshells-that-each-copy-a-long-value-kill-no-node` failed once in five runs of all the cases: another user's fork was refused for want of memory.
A daemon whose users may have 512 MiB each then held about 2 GB, and with more subshells it would have held more.

**Found by** a test that failed now and then.

The fix of [security-12](security-12.md) left each shell two allowances, and both were in proportion to all that it could reach, shared or not.
A shell was weighed again only when it might have grown by half, and it was not blamed until it was larger than it, or the parent that it came from, had ever been.
So each of 400 subshells that shared one value of 15 MB could take about 8 MB of its own.

Now a shell is weighed when it may have grown by half of what the last weighing had to go through, which leaves out long strings, or by 64 KiB.
And it is blamed for growing by more than 1 MiB above its smallest size since it last grew.

Test: `subshells-that-grow-together-leave-room-for-others`, in which the daemon took 1,986 MiB before the fix.

Cost: a shell that works on long strings is weighed more often. At its user's limit, a large shell is ended for growing back to a size that it once had.
A shell under 1 MiB may still grow back unblamed.
