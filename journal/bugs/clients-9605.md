# clients-9605: `vp frames J --state held` lists nothing, though frames are held

Found by an independent test of the clients. **Mended.**

**The promise.** A listing is never shorter than the truth with status 0, and wrong usage gives 2.

**How it showed.** `vp status` has two frames held. `vp frames shot --state held` accepts the word, prints no row, and gives 0. A monitor that asks so never hears that the shot waits for a person.

**Cause.** Only `--latest` gives a row the state `held`, as `history.md` says. `list_frames` (`src/cli/history/frames.cc`) filters the attempts by it all the same.

**Elsewhere.** By reading, Python's `frames(job, state="held")`.

**Fix.** `--state held` implies `--latest`.

**Test.** `frames-lists-the-held-frames-when-asked-for-those`.
