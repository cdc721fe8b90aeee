# checks-4: a test read a dead variable

`tests/client/progress_test.cc` gave the simulator a task that captured a loop's variable by reference, and ran after the loop had ended. AddressSanitizer aborted `client_test` for it.

**Found by** an independent review of version 0.2.0 (f0d7619).

The task now captures it by value. Only a sanitized build of `client_test` shows the fault, and that now passes.
