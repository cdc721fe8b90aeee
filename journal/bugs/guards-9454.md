# guards-9454: an operator became root by `vp resume`

Root's ended job had run a temporary script in a sticky folder. An operator made a file of that name, and resumed the job. Any user could plant one for another's own resume.

**Found by** an independent test of the guards between users.

**Cause.** A resumed job reads its script anew, and only its folder's owner was checked.

**Fix.** The client notes who owns the files that the command names, and the way to them. A resumed job refuses any other owner but root and its user, where anybody may make the name or an operator has resumed it. To trust only root and the user would have refused a pipeline's scripts. To refuse every new owner would have refused a script that a colleague has saved.

**Cost.** A few `stat` calls at each detached submission and resume.

**Test.** `operator-gains-no-root-by-resuming-a-job-whose-script-is-gone`, `resume-runs-no-file-that-a-stranger-has-put-in-a-scripts-place`.

**What is left.** Jobs that 0.4.0 submitted have no such note. An interpreter's script that is missing at the check could be made in the instant after it.
