# clients-2202: an input that was changed and put back passed for unchanged

It was a link. `vp resume` skipped a frame that had read the withdrawn version, and another frame resumed its checkpoint.

**Found by** an independent test of the clients.

**Cause.** We took it that no stamp ever comes back.

**Fix.** Inputs are compared again as the command ends, and between attempts. To stamp the link itself would render everything again for a script that makes its links anew.

**Cost.** One more walk of the inputs each time.

**Not mended.** A link that is changed and put back within one attempt.

**Tests.** `frame-that-read-a-withdrawn-version-is-rendered-again`, `checkpoint-of-a-withdrawn-scene-is-not-resumed`.
