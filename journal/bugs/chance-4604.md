# chance-4604: a program that maps a shared file allocates slowly where idle cores wake slowly

Found by [chance failures](../chance-failures.md#idle-cores-are-slow-to-wake) of two cases, which now keep to one core. An independent reader pointed out that this hides the slowness.

**Cause.** Each `mprotect` of such a program stops for its agent. On a busy virtual machine, 600 MB in small pieces then takes 15 s, not 3.

**Fix.** `mprotect` and `mremap` are [no longer trapped](../shared-folders.md#the-file-server-as-a-worker).

**Tests.** `program-on-several-cores-allocates-as-fast-as-before` and `program-on-several-cores-allocates-as-fast-after-a-realloc` are those cases as they were. They failed only on a busy host.
