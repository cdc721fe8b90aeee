# streams-590: a relative `chmod` of a redirected output started from the wrong mode

`vp run chmod g+w /dev/stdout >out` turned 644 into 620, with status 0. So it was for another node's file that is open only for writing, or is named through a link.

**Found by** an independent attack on the fix of [streams-582](streams-582.md), which brought it. Before that fix the mode stayed 644.

**Cause.** The change reached the file, but `stat` still showed the proxy's pipe, whose mode is 600.

**Fix.** `stat` and its kin are trapped in a program that holds such an output. If one of them finds the proxy through a link, it is made again.
Another node's file is shown as `fstat` shows it. The client's stdout still looks like a pipe, but with the permissions that the file has at that moment.
On a machine that does not see that file they stay 600, and `chmod` is refused there.
The pipe itself is not given the file's mode, since that would go stale when the file is made private by its own name.

Tests: `relative-chmod-keeps-the-rest-of-the-outputs-mode` and `outputs-mode-is-shown-by-any-name`.

Cost: a trap for each `fstat` in those programs, and for each `stat` by name, which a cluster of several machines trapped already.
For each one that is about the client's stdout the agent looks the file up, and so the program may wait for its file server. No message has changed.
On one machine, `find /usr/include -size +1k >list` took 3.8 s and not 0.14, in one run each.

**A regression, mended.** An independent attack found that a frame which only prints then hung while its own machine's mount of the log was stalled, since stdio calls `fstat` first.
Such a call now waits for 2 s at most, and then shows the pipe's own permissions, from which a relative `fchmod` would still go wrong. To make no lookup for `fstat` at all was tried, and failed both tests above.
The case is `frame-prints-though-its-machines-mount-of-the-log-has-stalled`.

**Open at 2262ee74.** Those are the two answers that a node has while the mount stalls: to wait, or to give the pipe's permissions. The client would have to be asked, which was not built. The case is `frame-sees-its-logs-mode-though-its-mount-is-slow`.

**Mended.** The mode comes from the client. Only the device number needs this machine's mount. That is looked up once, and after 2 s the client's number is shown until the lookup ends. [The design](../redirected-files.md) has the rest.
