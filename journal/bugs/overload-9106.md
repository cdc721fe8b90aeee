# overload-9106: twenty users filled etcd

**Found by** an independent test of the system under load.

**How it showed.** Their 3,900 detached jobs with large environments filled 2 GiB in 140 s. No job could start, and no death be reported.

**Cause.** Each user had an allowance, and the sum had none.

**Fix.** All users share 1,152 MiB, and then 1 MiB a second. Those who have written under 4.5 MiB go on. A first limit of 256 MiB refused twenty users whose records really take 940 MB. It is reckoned from what is submitted, for the usual 2 GiB, and not from etcd's own size.

**Cost.** Heavy writers are refused sooner when there are many.

**Test.** `many-users-submissions-do-not-fill-etcd`; `TheFarmsAllowanceStopsAUserWhoIsWithinTheirOwn`.
