# operator-5204: a retried job writes on at its lost attempt's offset in stdin

Found by an independent test of the mend of [clients-4110](clients-4110.md). **Open.**

With `vp run --retry 1 patch <>file`, if the lost attempt only wrote to its stdin, the next one overwrites the rest of the file and gives 0.

**Cause.** `StandardDevices::rewind_input` (`files/standard_devices.cc:303`) goes back only after a read or a seek.

**Fix.** A write to stdin counts as a move.

**Test.** `retried-job-goes-back-in-a-stdin-that-it-has-written`.
