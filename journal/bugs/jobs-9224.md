# jobs-9224: `--redo` did nothing under make, and gave 0

make found its targets up to date, and ran no need.

**Found by** an independent test of frames and retries.

**Cause.** Nothing compared the order with what the attempt did.

**Fix.** A need of a layer that was named puts that on the record before it runs. An attempt that ends with a layer unmet gives 1, and names it.

**Cost.** One write for each layer and node. It goes by layers: see jobs-9226.

**Test.** `redo-that-make-passes-over-does-not-give-0`.
