# night-2104: an input that is changed and put back within one attempt passes for unchanged

**Found by** reading, as what the mend of [clients-2202](clients-2202.md) leaves.

**Cause.** A link is not stamped itself.

**Open.** No fix has been tried. It is shown by `frame-whose-input-was-put-back-while-it-ran-is-rendered-again`.
