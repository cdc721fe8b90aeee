# clients-3003: a far file that has been removed still shows a link

Found by an independent test of the clients. **Open.**

`fstat` gives one link for any file that another node serves, as it does one opened to append. So a waiter does not see that its lock's file has been removed, and two hold the lock.

**Cause.** `show_as_stat` and `show_as_statx` leave the proxy's own count of links.

**Test.** `waiter-sees-that-its-lock-file-was-removed`.
