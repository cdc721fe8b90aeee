# Separate machines on one host

**The problem.** A cluster on one machine shares `/tmp`, localhost and a page cache, so it hid every way in which a farm loses work. Real machines find those
bugs, but cannot be part of `make test`.

`tests/e2e/rig.py` gives each machine its own mount, network, IPC and host-name namespaces, and optionally its own monotonic clock. The switch is in a namespace too, so the host's
network is never touched. There is no PID namespace: a client that entered one would be a child of `nsenter`, and a test's Ctrl-C would not reach it.

## The shared folder

| Option | Verdict |
|---|---|
| A bind mount | Kept, as the quick form. It hides a missing flush, and lets sockets and FIFOs work across machines |
| FUSE with the kernel's write-back cache | Not built. The kernel then trusts its own idea of a file's size for as long as it holds the inode, which NFS does not do at an open |
| **FUSE that holds writes back itself** (`tests/rig/nfs_like.cc`) | Chosen. Writes reach the server at a close, sync or unlock, and SIGSTOP is a stalled server |

It is kinder than NFS in one way: it does not remember that a name is absent. Record locks stay on their machine.

## What is compared

`tests/software` runs each shot twice, under plain Linux and then on the farm while processes are moved at random, nodes are drained, and a drained
machine loses power. Status, output and errors must be equal.

The first run of the ffmpeg shot failed, and it was the shot's fault: lossy x264 gave another checksum in one run of six on plain Linux too. It now encodes losslessly.

`tests/faults/on_rig.py` runs the clients of the older campaign while machines fail, beside a user whose file server stalls and a user who attacks.
Those two are not recorded as faults, so they excuse nothing. Its first run, before shells' turns were bounded, lost the one node that no fault strikes. No check
said so directly, because the loss of the canaries' first process was excused by other nodes' faults. It no longer is.
