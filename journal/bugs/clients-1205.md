# clients-1205: a running job was not found by its first ID

`vp kill --job J` said "no such process" while J's next attempt ran, once its user had finished 220 other jobs with large environments.

**Found by** an independent test of the clients.

**Cause.** An attempt's record could expire as soon as it had its successor.

**Fix.** It stays while its successor's may not expire, and then counts as having ended at the same time.

**Test.** `running-job-is-found-by-its-first-id-however-many-others-have-ended`.
