# operator-3301: one `vp cluster vouch` is not enough if the other waiting etcd member was restarted

Found by an independent test of the mend of [operator-2200](operator-2200.md), which brought it.

One machine was gone for good after a power cut. The operator stopped both other services, vouched for the member that had asked, and started them. The other then asked for a vouch too.

**Cause.** The better member now waits for the third (`has_company`), and `is_vouched_for` (src/cli/guard/guard.cc) needs the same process to have heard the lesser one wait.

**Fix.** A member that has seen a lesser one wait notes that in the machine's memory, with the end of its log. The note outlasts its guard.

**Test.** `one-vouch-is-enough-after-both-members-were-restarted`.
