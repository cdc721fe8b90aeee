# night-5100: a frame that is killed while scratch is full loses its checkpoint

Found by an independent test of the mend of [night-3405](night-3405.md). **Open.**

Scratch fills up, a shot is killed, room is made, and `vp resume` begins each running frame afresh. Release 0.3.0 resumes them, as did the code before that mend.

**Cause.** A `need` that is told to end now rewrites its run's record (`has_noted_last_remains`). If that write fails, `amend_last_run` in `files/receipts.cc` removes the record, though it was still true.

**Fix.** The old record stays if the stamps from the job's end cannot be written.

**Test.** `frame-that-is-killed-while-scratch-is-full-resumes`.
