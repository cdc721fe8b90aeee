# overload-9110: load got healthy nodes declared dead by the hundred

**Found by** a review on 40 hosts.

**How it showed.** 160 shots on 1,000 nodes brought 2,479 verdicts, and the farm stayed down.

**Cause.** A node that was heard late counted as silent, and verdicts had no cap. All the condemned came back at once, and every call to etcd made new TLS connections. Three coordinators could sit at one address.

**Fix.** See [the brakes](../brakes.md). Returns are paced, and seats go to different addresses.

**Cost.** Under load a crash is reported after 7 s, and a node that is heard but frozen after 8 s or much more.

**Test.** `farm-whose-coordinators-are-overloaded-for-a-minute-loses-no-node`; `Overload` in `tests/membership`.
