# clients-6800: a bash script that makes up for its lost input fails the job

Found by an independent test of the mend of [clients-4102](clients-4102.md), which causes it. **Open.**

With `./compose < <(need render)`, a bash script that finds its input empty and renders the frame again prints the right result, but the job gives 1. So does `./compose <(need render)` in a pipeline, or as the last command of `bash -c`. 0.3.0 gave 0.

**Cause.** The caller starts the substitution in the process that then executes the script. The new bash has no record of that child, so `is_background_job` takes it for a disowned one. The script has no PID to wait for.

**A possible mend.** Count no child from before the last `exec`.

**Test.** `bash-script-that-makes-up-for-its-lost-input-gives-0`.
