# programs-3100: some uses of `/dev/shm` miss another machine's file

**Open.** It is what remains of [programs-1006](programs-1006.md).

- A listing names no file, so nothing is claimed: `listing-of-dev-shm-has-another-machines-file`.
- A process that cannot go to a file does not see it, and may make a second one of that name: `frame-that-cannot-move-reads-another-machines-dev-shm`. The job gets a notice. To fail it would break scripts that follow the documents of 0.3.0.
- By reading only: a program whose [looks are unseen](../unseen-looks.md) tests or reads a far name without asking.

The first two need the files themselves to be served from their machine.
