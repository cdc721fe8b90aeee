# night-2101: a bash script that never waits for its lost need gives 0

**Found by** reading, as what the mend of [night-1102](night-1102.md) leaves.

**Cause.** bash collects every child by itself.

**Fix.** When bash collects a lost need of a background job outside its `wait`, the agent leaves a mark that the next `wait` erases. If bash gives 0 with the mark still there, the job has lost work. See [the decision](../lost-work.md#interpreters-that-collect-for-their-scripts).

**Not mended.** Any later `wait` or `kill` counts, also one for another child. dash exports nothing, so it still counts as having heard: `dash-script-that-never-waits-for-its-lost-need-does-not-give-0`.

**Tests.** `bash-script-that-never-waits-for-its-lost-need-does-not-give-0`, `bash-script-answers-for-a-lost-need-only-if-it-waits`.
