# shell-71: `ulimit -t` does not bind a shell's own work

A shell has no real process, and nothing adds up the time of its slices. For the same reason `times` leaves that time out, and the limits on memory and descriptors bind only real programs.

**Still open.** No fix has been tried. The case is `limit-on-processor-time-ends-a-shells-loop`.

A user sees: a loop of builtins runs on past `ulimit -t`, and `times` does not count it.
