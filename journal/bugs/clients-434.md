# clients-434: a job that may outlive its terminal gets `/dev/tty` wrong

If none of its standard streams is the terminal, a job whose `vp run` was started under `nohup` or in the background cannot open `/dev/tty`, though the terminal is there. If a job does have `/dev/tty`, and outlives a logout, as after `bg` and `disown`, the open still succeeds, and later writes give `EIO`.

**Found by** an independent test of the clients, as part of [clients-406](clients-406.md).

**Open.** Every such job was given a terminal at first, which caused [clients-433](clients-433.md). A fix must ask the client at each open whether its terminal is still there.

**Test.** `job-under-nohup-reaches-its-terminal`, which is expected to fail.

**Now a stated limit,** which is no fix. As under `ssh`, a job has a terminal only if a standard stream is one. The call fails. The case `job-under-nohup-is-told-that-it-has-no-terminal` asserts what is promised, in place of `job-under-nohup-reaches-its-terminal`.

**Open.** A job cannot open `/dev/tty` if none of its standard streams is the terminal, as under `nohup`.
The case `job-under-nohup-reaches-its-terminal` asks for the right result, and is expected to fail.
