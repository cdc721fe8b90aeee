# clients-6800: a bash script that makes up for its lost input fails the job

Found by an independent test of the mend of [clients-4102](clients-4102.md), which causes it.

With `./compose < <(need render)`, a bash script that finds its input empty and renders the frame again prints the right result, but the job gives 1. So does `./compose <(need render)` in a pipeline, or as the last command of `bash -c`. 0.3.0 gave 0.

**Cause.** The new bash had no record of the substitution's child, which was taken for a disowned one.

**Fix.** [One rule](../lost-work.md#one-rule) has replaced every such inference: any lost need fails its job, and a script that deals with losses says so by `vp run --allow-loss`. The case has that option.

**Test.** `bash-script-that-makes-up-for-its-lost-input-gives-0`.
