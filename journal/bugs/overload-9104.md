# overload-9104: etcd's return condemned nodes before they could plead

**Found by** an independent test of the system under load.

**How it showed.** Workers that reached etcd but not the coordinators lost their processes if etcd was out as that began.

**Cause.** Silence was counted during the outage, and the first answer released every vote.

**Fix.** While most nodes are silent and the store is out, at most 3 s are held against any.

**Cost.** A crash of most of the farm is reported 3 s after etcd's return.

**Test.** `farm-survives-a-cut-of-its-udp-during-which-etcd-returns`.
