# Attempts against the mends that followed c1bb838

Somebody who wrote none of them read every change to `src/` from c1bb838 to 74fc8ee, and ran a few cases against the moves and the shell.

**What broke.** A program whose library had been removed did not move under a limit on the size or the number of its files ([programs-166](../bugs/programs-166.md)), nor if that library had gaps ([programs-165](../bugs/programs-165.md), which is older). Both are mended; see below.
The guard for a detached job's log also spares other files: [streams-165](../bugs/streams-165.md), open.

**Run, with no fault.** A program with 300 removed libraries moved twice, kept what it had written in each, and did not see what a child then wrote there.

**Only read, with no fault.**
- streams-145: a poll of a read end asks only about input, so only a dry pipe clears the mark of a split write. A stale mark can kill a reader, but cannot give it an end of file. streams-146: every way out of a recall clears its flag, or the next close does.
- programs-135: a stop signal that we send after a `SIGCONT` counts again, and the fence's `SIGSTOP` is not among those that bring a real `SIGCONT`. programs-100.
- files-88: the sum is the file's `ctime`, and nothing else reads the two ages of a match. A renamed folder cannot stand in, since only a file directly in a local place is removed.
- core-80: each adoption ends where its deposit is released, and only a user's calls send the probes that now wait. membership-7.
- terminal-145, the shell's prompts, `/proc/self/cwd`, a second stop of a stopped script, and the shorter encoding of descriptors, which rejects a repeat that has no stream before it.
- streams-160: each opening of a job's record is in the turn that began its first process.
- security-105, which is older (d738814): every signal that sets its flag is followed by a reading that clears it.

## The mends of programs-165, programs-166 and streams-160

A second reader, who wrote none of them, tried these.

**What broke.** A guard page was taken for a file's end, and memory was lost: [programs-170](../bugs/programs-170.md), mended. Nobody has attacked that mend. A second move fills a gap with real zeros: [programs-171](../bugs/programs-171.md), open.

**Run, with no fault.** A program had private views without rights of a removed library and of an open memfd, both longer than their files, and had written in each. It had low limits on files' size and number, processor time and cores, and lowered two hard limits further after its first move.
It moved three times, as root and as an ordinary user, with 1 MiB and with 100 MiB (which is copied ahead), and as that user under daemons limited to 1,024 descriptors. It kept all sixteen limits and the bytes that it checked, and could not raise its hard limit on files' size. A view of 195 GiB, with huge pages asked for, moved once.

**Only read, with no fault.**
- Both ways of starting a copy cut the lifted limits down to the node's hard ones, and the copy runs none of the program's code until it has its own. A move that fails discards the copy, and never sets the original's limits.
- streams-160: a retry opens its record through the same function as a start. Deliveries, locks and checks carry a process's own `Job`. The short `Job` is made in one place, and is used after the job's end, or when its folder could not be made and it is killed.

**Not run.** Swapped pages (the machine has no swap), pages known to be huge, a move made to fail while the copy fills its files, and a daemon with a low limit on files' size (the test cluster's etcd does not start under one).
