# operator-1203: a waiting `vp drain` undid `vp undrain`

Found by an independent test of the operator's tools.

`vp undrain` gave 0, the node closed again, and the deadline killed its frame.

**Cause.** `vp drain` followed its progress by repeating the order.

**Fix.** A repeated wish says that it is one, and changes nothing. If the opposite has been ordered since, its command gives 1 and says so. That holds for a waiting `vp undrain` too.

**Tests.** `undrain-calls-off-a-deadline-whose-command-still-waits`.

**Cost.** A field in `DrainWish` and one in `DrainProgress`.
