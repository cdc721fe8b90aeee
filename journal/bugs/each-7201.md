# each-7201: a retried need waited for ever for a licence that the farm does not have

**How it showed.** `need -r misspelt --retry 1 --on fail render` said that the farm has no such licence, and never ended. Without `--on fail` it gave 1 at once.

**Cause.** The refusal counted as a failure of the command, so a second attempt was queued. Any attempt but the first waits for a count, in case it has been lowered since.

**Fix.** A first attempt that was refused its room is not tried again (`Attempts::grant_retry`).

**Test.** `night/one-line-shot-runs-each-frame-once`. The random scripts of `tests/shell/inheritance_test.cc` found it.
