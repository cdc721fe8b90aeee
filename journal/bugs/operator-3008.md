# operator-3008: a script from a pipe is shown to every user

`vp ps` shows every user the text of a script that `vp run` read from a pipe.

**Found by** an independent test of the operator's tools.

**Cause.** `cli/run.cc:91` passes it as `vsh -c TEXT`, and not as the submitted script.

**Fix.** The text travels in the variable `VSH_PIPED_SCRIPT`, and the command line has `-c <script>`. The shell takes the variable out as it starts.
It is not sent as a submitted script, since `vp resume` and a job that starts from afar read that from its file again, and there is none.

**Test.** `script-from-a-pipe-is-not-listed-to-other-users` and `script-from-a-pipe-runs-as-written`.
