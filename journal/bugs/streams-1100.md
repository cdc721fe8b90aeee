# streams-1100: a damaged answer to a pipe's handover crashed its node

**Found by** the fuzzer of packets, with the input `bQoIGwAkJAu0tLQ=` (Base64).

**Cause.** The answer said that the former home was now a deputy, and that was believed of a pipe, which has no file.

**Fix.** Only a file's former home keeps its record.

**Test.** `fuzz.packets`.
