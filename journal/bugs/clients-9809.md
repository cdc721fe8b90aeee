# clients-9809: vp logs -f of a frame did not outlast a power cut

Found by an independent test of the clients. **Mended.**

**How it showed.** It left with 1, though the job went on and rendered the frame.

**Cause.** A gap in the history was a final refusal.

**Fix.** It goes on while the job is not settled and may yet run that frame.

**Cost.** None.

**Test.** `followed-log-of-a-frame-outlasts-a-power-cut`.
