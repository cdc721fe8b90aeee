# fixes-10003: a kept frame can no longer use ptrace

Found by an independent test of the fixes. **Open.**

**Promise.** A kept frame is a plain Linux process tree, which vproc does not trace. Keep a frame if it needs Linux's exact behaviour (docs/kept-frames.md).

**How it shows.** On a farm of several machines, a kept renderer that is built with `-fsanitize=address` gives 1 at its exit, and `strace` fails with EPERM. Both worked before, and `--keep` was the only way to run them. By reading, a crash handler that calls a debugger fails too, and so does `io_uring_setup`. Unlike for other frames, `vp run` does not say why. A farm of one machine is spared.

**Cause.** The watch of files now seizes every process of the frame (`keeper/tracer.cc`), and a process has one tracer.

**Why it stays.** Seccomp's notifications would leave ptrace free, but [gave `stat` EINTR](../watching-kept-frames.md) for a fifth of all handled signals, and a container runtime could not add its own. To let go of a process that is to be traced would fail its trapped calls with ENOSYS, since no filter can be removed. The old watch gave wrong pictures with status 0, and this is loud, so the change stays. The manual states the limit.

**Test.** `kept-frame-may-check-itself-for-leaks`.
