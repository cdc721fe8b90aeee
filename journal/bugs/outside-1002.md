# outside-1002: a farm with many large job records did not come back

Found by an independent test of what 0.3.0 assumes of its surroundings.

After a restart the coordinators never finished loading the records.

**Cause.** Pages were counted in keys and only grew, so after many small records one page of large ones passed the 256 MiB that an answer may have. The load then began again, and failed in the same place.

**Fix.** A page's size follows the bytes of the last, towards 4 MiB. One that fails is asked for again as a single key, from the same place. etcd has no limit in bytes, so one page can still be too large, once.

**Tests.** `farm-with-many-large-job-records-comes-back`.

**Cost.** In an outage, a load makes one more request before it begins again.
