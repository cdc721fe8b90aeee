# The programs that the code still knows by name

A fix that needs a program's name usually hides a wrong rule. `cp`, `rm`, `grep`, `lsof` and `fuser` have been replaced by rules. Three places remain, and a rule was sought for each, by reasoning.

| What is known | The rule that might replace it | Why it does not |
|---|---|---|
| `env` and its `-S`, in a `#!` line (`src/base/first_line.h`) | Run the real `env`, or skip any word that begins with `-` | A script that names `sh` there must run in `vsh`, and needs no run bit, so no `env` ever runs. `-S` is the only way to give such a line an option. To skip others would drop `-i` in silence |
| `ps`, `pgrep` and six more, where a job has no `/proc` of its own (`src/native/process/process.cc`) | Give a program its real PID once it lists `/proc` | It may have called `getpid` before that, and would then match itself. The name decides only that. What fails the job is a rule: any look there for a process |
| bash and dash, for `&` (`src/native/calls/background.cc`) | Tell from its calls why a shell ignores SIGINT | Under `&`, `trap '' INT` makes no call that shows it. The name only chooses where to look, and in doubt a program keeps its grace: see [the signals](native-signals.md) |
