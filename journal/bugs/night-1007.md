# night-1007: another need's output was offered as a checkpoint

Found by an independent test of the night's work. A preview rewrote the picture in a later attempt, and the renderer got `VP_RESUME=1`.

**Cause.** Only needs with `--retry` entered their runs, and only under their whole list of outputs, as spelt.

**Fix.** Every need with `-o` enters its run, and also in a folder for each output.

**Cost.** In a job with `--retry`, a synced folder for each need and each output.

**Tests.** `another-commands-output-is-not-offered-as-a-checkpoint`, `output-that-two-needs-share-is-no-checkpoint`.
