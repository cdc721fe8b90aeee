# outside-1001: the record of nodes outgrew one request to etcd

Found by an independent test of what 0.3.0 assumes of its surroundings.

With 2,600 tagged nodes on record nobody could join, and no death was reported.

**Cause.** The whole record was one value, and etcd takes 1.5 MiB.

**Fix.** What it has beyond 1 MiB is written first, in sequels filed under its view. The commit of the view names them, checks their digests against a rival's, and deletes those that it replaces. One read still gets everything.

Compression was rejected as no bound. Forgetting dead nodes was too, since live ones can be as many.

**Tests.** `farm-with-thousands-of-tagged-nodes-on-record-reports-deaths`, `LargeFarm.TheLargestRecordIsWrittenInStepsThatEtcdTakes` and `LargeFarm.RivalsForAViewDoNotMixTheirRecords`.

**Cost.** One more commit for each MiB, when the whole record is written. Earlier records are read unchanged.
