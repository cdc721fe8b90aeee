# frames-7201: a licensed program behind a wrapper held no licence

**Found by** reading. Under `vp run --need 'nuke: -r nuke=1'`, `need ./wrapper` ran `nuke` with no licence, so the count was exceeded in silence.

**Cause.** A default need was passed over inside any other need.

**Fix.** It is passed over only if that need holds some of each thing that it counts. Otherwise the program asks for the rest as an inner need, which fails at once and says what is lacking.

**Rejected.** To look for such programs among the wrapper's words is a guess, and misses a script. To wait for the licence with room held could deadlock two needs.

**Test.** `licensed-program-behind-a-wrapper-does-not-run-without-its-licence`.
