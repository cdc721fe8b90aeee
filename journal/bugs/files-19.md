# files-19: FIFOs on the file server hung

Two processes that opened one FIFO on different machines each waited for ever.

**Found by** an independent review of version 0.2.0 (f0d7619).

**Cause.** Only a FIFO's maker was tied to it, and only an open that did not wait went there.

**Fix.** The job's registrar knows where each FIFO is in use. A process that is to open one goes there, or else goes home and has it listed. vsh learns that a
path is a FIFO when it follows the links in it. A real program is seen to be waiting at one after 50 ms, and a FIFO among its arguments keeps it beside its
parent. One that cannot go is named at once.

**Shown by** `fifo-of-a-running-frame-can-be-opened`, `fifo-from-an-earlier-run-joins-two-programs`, `programs-meet-at-a-fifo-that-they-name-themselves`.

**Cost.** Whoever has opened such a FIFO is tied for as long as it has its name.

**Left open at first.** Two processes that are tied to different machines cannot meet, and wait until they are interrupted; `vp run` names the FIFO. The case is
`programs-tied-to-two-machines-meet-at-a-fifo`. A mend would have to give one of them a stand-in for the other's FIFO, and was not tried.

A user saw: two programs that are tied to different machines and open one FIFO on the file server wait until they are interrupted, and `vp run` says why.

**Ended: refused aloud.** If an opener cannot go to its job's other end, the job is ended, and `vp run` says why. Failing only the call would leave the other end waiting. A need waits for room there instead.

**Open.** A job is ended if two of its programs that are tied to different machines open one FIFO.
The case `programs-tied-to-two-machines-pass-a-line-through-a-fifo` asks for the right result, and is expected to fail.
