# night-2104: an input that is changed and put back within one attempt passes for unchanged

**Found by** reading, as what the mend of [clients-2202](clients-2202.md) leaves.

**Cause.** A link is not stamped itself.

**Fix.** The links on the way to the inputs have a digest of their own. It is compared from a command's beginning to its end, and between the attempts of one `need --retry`. It is no part of a receipt's name, so a script may still make its links anew in each of the job's attempts.

**Not mended.** A folder above an input that is renamed away and back: `frame-whose-inputs-folder-was-swapped-while-it-ran-is-rendered-again`. A link that is turned and put back during a run that is then cut short together with its job.

**Test.** `frame-whose-input-was-put-back-while-it-ran-is-rendered-again`.

**Ended as a stated limit,** which is no fix: [it is the same on Linux](../same-on-linux.md). `input-whose-folder-was-swapped-and-put-back-is-unchanged-as-for-make` asserts what is promised, in place of `frame-whose-inputs-folder-was-swapped-while-it-ran-is-rendered-again`.
