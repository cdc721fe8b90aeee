# A reading of the fixes to far files and to the last holes

This covers [programs-580](../bugs/programs-580.md), [streams-581](../bugs/streams-581.md), [streams-582](../bugs/streams-582.md), [shell-583](../bugs/shell-583.md),
[streams-584](../bugs/streams-584.md), [streams-586](../bugs/streams-586.md), [shell-587](../bugs/shell-587.md), [streams-588](../bugs/streams-588.md),
[programs-520](../bugs/programs-520.md), [streams-23](../bugs/streams-23.md), [security-620](../bugs/security-620.md), [security-621](../bugs/security-621.md),
[security-622](../bugs/security-622.md), [room-623](../bugs/room-623.md), [security-624](../bugs/security-624.md), [security-625](../bugs/security-625.md),
[ops-626](../bugs/ops-626.md) and [security-627](../bugs/security-627.md), as they were first written. The journal's entries say what became of the faults below.

## Their tests

All 22 cases fail on the build from before the fixes. The two floods speak the client protocol, and reach their question there only with the older version's number. Each then kills the node.
All 22 passed six times of six. Fifteen, among them all eight of the operator's, also passed beside two to four busy loops for each core.
One existing test was changed, in `tests/net/security_test.cc`. It only passes the owner that `connect_local` now takes, and is as strict as before.

## What broke

- **A relative change of a redirected output's mode took rights away.** Since streams-582 `chmod` reaches the file, but `stat` still showed the proxy's pipe, with mode 600.
  So `vp run chmod g+w /dev/stdout >out` turned 644 into 620, and `+x` turned it into 711, with status 0. So it was for a far file that the program only writes. The older build left 644.
- **The rest of a paste outlasted a flush of the terminal.** `vp shell` reads ahead, and only Ctrl-C discarded what it held. So `getpass` took the next pasted command for the password, and Ctrl-Z let that command run.
  The older build does the same.

## What held

- Twenty probes of opens and changes by name gave Linux's answers, with the client's file and with a far one, by short and long paths. They used links, `O_PATH`, FIFOs, bad pointers, locks, a second user, and threads under a fast timer.
  A far file that has been removed kept its offset, as on the older build.
- A program that waits to open a FIFO could still be moved, and one with a strict seccomp filter of its own was not killed.
- Of 25 ways to paste or type ahead, none went worse than on the older build.
- Signals for a lone shell's group reached its subshells once, and spared those that ignore them or have left the group. SIGALRM is not among the signals that are passed on.
- A detached job's script was not run in place of any other that it called or executed, with or without `--retry` and `--need`.
- Loops that start commands, in dash and in Python, stopped at each of 150 SIGTSTPs. The older build missed 34 and 37.
- `io_submit` read, wrote and synchronised a far file, and signalled an eventfd. A request to poll that file gives `EINVAL`, which Linux accepts.
- `vp cluster up` took new options while no file was edited, and kept an edit or refused otherwise.

While a node was stopped, 36 of 100 simultaneous calls of `vp metrics` by one user gave status 75, and none did on the older build. That is the limit of security-627.

## Not tried

No power was cut, and no mount that caches as NFS does was used. The fixes to security-620, security-624, security-625, room-623, ops-626 and streams-588 were read, and tried by their own cases only.
