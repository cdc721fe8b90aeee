# operator-3008: a script from a pipe is shown to every user

`vp ps` shows every user the text of a script that `vp run` read from a pipe.

**Found by** an independent test of the operator's tools.

**Cause.** `cli/run.cc:91` passes it as `vsh -c TEXT`, and not as the submitted script.

**Open.** The case `script-from-a-pipe-is-not-listed-to-other-users` asks for the right result, and is expected to fail. It fails on 0.3.0 too.
